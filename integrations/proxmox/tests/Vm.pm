package Vm;

# A real QEMU with no guest, whose one disk has the layers that Proxmox gives it. It ends when the object is dropped.

use v5.36;

use IPC::Open2 qw(open2);
use JSON::PP;
use Scalar::Util qw(weaken);

my $latest;

$INC{'PVE/QemuServer/Monitor.pm'} = __FILE__;

sub PVE::QemuServer::Monitor::mon_cmd ($vmid, @command) { $latest->ask(@command) }

sub start ($class, $file, @more) {
    my $disk = { driver => 'throttle', 'throttle-group' => 'all', 'node-name' => 'top', file => { driver => 'raw', file => $file } };
    my @line = split(' ', 'qemu-system-x86_64 -nodefaults -display none -m 16 -qmp stdio -object throttle-group,id=all');
    push @line, '-blockdev', encode_json($disk), qw(-device virtio-scsi -device), 'scsi-hd,drive=top,id=disk', @more;
    my $pid = open2(my $answers, my $commands, @line);
    my $vm = bless { pid => $pid, answers => $answers, commands => $commands }, $class;
    weaken($latest = $vm);
    $vm->ask('qmp_capabilities');
    return $vm;
}

sub ask ($vm, $command, %arguments) {
    $vm->{commands}->say(encode_json({ execute => $command, arguments => \%arguments }));
    while (my $line = readline($vm->{answers})) {
        # This is where qemu-io prints its failures.
        die $line if $line !~ /^{/;
        my $message = decode_json($line);
        die "$message->{error}{desc}\n" if $message->{error};
        return $message->{return} if exists($message->{return});
    }
    die "QEMU has ended\n";
}

sub io ($vm, $request) {
    my $complaint = $vm->ask('human-monitor-command', 'command-line' => qq(qemu-io -d disk "$request"));
    die $complaint if $complaint;
}

sub DESTROY ($vm) {
    local $?;
    kill('TERM', $vm->{pid});
    waitpid($vm->{pid}, 0);
}

1;
