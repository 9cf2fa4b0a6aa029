package Proxmox;

# Stands in for the few parts of Proxmox that the plugin calls, since no registry has Proxmox's libraries.

use v5.36;

our $HOST;

$INC{"PVE/$_.pm"} = __FILE__ for qw(INotify Storage/Plugin);

sub PVE::INotify::nodename () { $HOST }

package PVE::Storage::Plugin {
    sub write_common_header ($output, $bytes) { syswrite($output, pack('Q<', $bytes)) }

    sub read_common_header ($input) {
        sysread($input, my $header, 8);
        return unpack('Q<', $header);
    }
}

1;
