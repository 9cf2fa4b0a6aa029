# The volumes that the plugin maps. This runs as root on a host named `host`, in a cluster that also has the gateway g1.

use v5.36;

use Test::More;

use Proxmox;
use PaddockPlugin;

%ENV = (PATH => '/usr/sbin:/usr/bin');
$Proxmox::HOST = 'host';
my ($plugin, $scfg) = ('PVE::Storage::Custom::PaddockPlugin', {});

sub succeeds ($line) { is(system($line), 0, $line) }

subtest "a container's volume grows while it is mounted, and its snapshot can be mounted beside it" => sub {
    my $volume = $plugin->alloc_image('pool', $scfg, 100, 'raw', undef, 65536);
    my $device = $plugin->map_volume('pool', $scfg, $volume);
    succeeds("mkfs.ext4 -q $device && mount $device /mnt && echo monday >/mnt/day && sync");
    $plugin->volume_snapshot($scfg, 'pool', $volume, 'vzdump');
    $plugin->volume_resize($scfg, 'pool', $volume, 128 << 20, 1);
    succeeds("test \$(blockdev --getsz $device) = 262144 && resize2fs $device");
    my $snapshot = $plugin->map_volume('pool', $scfg, $volume, 'vzdump');
    succeeds("mount -o ro,noload $snapshot /srv && grep monday /srv/day && umount /srv /mnt");
    $plugin->volume_snapshot_delete($scfg, 'pool', $volume, 'vzdump');
    $plugin->free_image('pool', $scfg, $volume);
    succeeds("test ! -e $device");
};

subtest 'a mapped volume follows its VM from another host, and is freed after a reboot' => sub {
    my $volume = $plugin->alloc_image('pool', $scfg, 101, 'raw', 'vm-101-cloudinit', 4096);
    succeeds("paddock attachment create pool.$volume --host g1 >/dev/null");
    my $path = $plugin->path($scfg, $volume, 'pool');
    $plugin->activate_volume('pool', $scfg, $volume);
    is($plugin->qemu_blockdev_options($scfg, 'pool', $volume)->{driver}, 'host_device');
    succeeds("echo data | dd conv=fsync,nocreat of=$path");
    succeeds('paddock attachment list | grep "host *writer"');

    my $state = $plugin->alloc_image('pool', $scfg, 101, 'raw', undef, 4096);
    $plugin->map_volume('pool', $scfg, $state);
    succeeds('nvme disconnect-all && udevadm settle');
    $plugin->activate_volume('pool', $scfg, $state);
    like(`paddock attachment list | grep $state`, qr/\A.* host +writer +no .* proxmox\n\z/, "only the VM's token is left");
    $plugin->deactivate_volume('pool', $scfg, $state);
    succeeds("! paddock attachment list | grep $state");
};

subtest 'a volume that was left mapped works again after its VM has run on another host' => sub {
    my $volume = $plugin->alloc_image('pool', $scfg, 102, 'raw', 'vm-102-cloudinit', 4096);
    $plugin->activate_volume('pool', $scfg, $volume);
    succeeds("paddock disk take-over pool.$volume --yes");
    $plugin->activate_volume('pool', $scfg, $volume);
    succeeds('echo data | dd conv=fsync,nocreat of=' . $plugin->path($scfg, $volume, 'pool'));
};

done_testing;
