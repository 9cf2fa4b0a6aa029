# Usage: perl -T vms.t BIN ADMIN_CONFIG G1_SOCKET G2_SOCKET FOLDER
#
# The plugin and real QEMUs, against a cluster whose gateways g1 and g2 stand for two Proxmox hosts.

use v5.36;

use File::Path qw(make_path);
use Test::More;
use Time::HiRes qw(sleep);

use Proxmox;
use PaddockPlugin;
use Vm;

my ($bin, $config, $g1, $g2, $folder) = map {/(.*)/} @ARGV;
%ENV = (PATH => "$bin:/usr/bin");
my ($plugin, $scfg) = ('PVE::Storage::Custom::PaddockPlugin', { type => 'paddock', 'paddock-config' => $config });
{ no warnings 'once'; $PVE::Storage::Custom::PaddockPlugin::HOSTS = "$folder/nodes" }
{ no warnings 'once'; $PVE::Storage::Custom::PaddockPlugin::WAKING = "$folder/waking" }

sub on ($host) {
    ($Proxmox::HOST, $scfg->{'paddock-socket'}) = ($host, { g1 => $g1, g2 => $g2 }->{$host});
}

# As `vm_start_nolock` does. It sets the variable at every start, to nothing unless the VM migrates, and it deactivates
# the volumes of a VM that does not start.
sub launch ($source, $volume, @more) {
    local ($ENV{PVE_MIGRATED_FROM}, $SIG{PIPE}) = ($source, 'IGNORE');
    my $vm = eval {
        $plugin->activate_volume('pool', $scfg, $volume);
        Vm->start($plugin->qemu_blockdev_options($scfg, 'pool', $volume), @more);
    };
    return $vm if $vm;
    my $error = $@;
    $plugin->deactivate_volume('pool', $scfg, $volume);
    die $error;
}

sub start ($volume, @more) { launch(@more ? 'g1' : '', $volume, @more) }

# Proxmox keeps each guest's configuration in the folder of the host that it belongs to.
sub configure ($host, $guest, $text) {
    make_path(map {"$folder/nodes/$host/$_"} qw(lxc qemu-server));
    open(my $file, '>', "$folder/nodes/$host/$guest.conf") or die $!;
    print $file $text;
}

sub holds ($byte, $volume, $snapshot = undef) {
    $plugin->activate_volume('pool', $scfg, $volume, $snapshot);
    my $path = $plugin->path($scfg, $volume, 'pool', $snapshot);
    is(system(qw(qemu-io -r -f raw -c), "read -q -P $byte 0 4k", $path), 0, "$path holds $byte");
}

sub paddock ($line) { `paddock --config $folder/admin.toml $line 2>&1` // '' }

# As `vm_suspend` does. It changes the configuration, and calls the storage only for the volume of the saved memory.
sub hibernate ($vm, $id, $volume) {
    my $drives = "scsi0: pool:$volume,size=8M\nvmstate: local:$id/vm-$id-state-suspend.raw\n";
    configure($Proxmox::HOST, "qemu-server/$id", "lock: suspending\n$drives");
    $vm->ask('migrate', uri => "exec:cat >$folder/memory");
    sleep(0.1) until $vm->ask('query-migrate')->{status} eq 'completed';
    $vm->ask('quit');
    configure($Proxmox::HOST, "qemu-server/$id", "lock: suspended\n$drives");
    sleep(0.1) while paddock("attachment list pool.$volume") =~ /writer +yes/;
}

sub wake ($id, $volume) {
    my $vm = launch('', $volume, '-incoming', "exec:cat $folder/memory");
    sleep(0.1) until $vm->ask('query-status')->{running};
    configure($Proxmox::HOST, "qemu-server/$id", "scsi0: pool:$volume,size=8M\n");
    return $vm;
}

sub move_guest ($id, $host) {
    configure($host, "qemu-server/$id", '');
    rename("$folder/nodes/$Proxmox::HOST/qemu-server/$id.conf", "$folder/nodes/$host/qemu-server/$id.conf") or die $!;
    on($host);
}

sub refusal ($call) { eval { $call->(); 'none' } // $@ }

sub volumes (@filter) { [map { $_->{volid} } $plugin->list_images('pool', $scfg, @filter)->@*] }

on('g1');
my $volume = $plugin->alloc_image('pool', $scfg, 100, 'raw', undef, 8192);

subtest 'a bad or taken name is refused, and other storages stay apart' => sub {
    like(refusal(sub { $plugin->alloc_image('pool', $scfg, 100, 'raw', $volume, 4) }), qr/exists/);
    for my $name ('vm-101-disk-0', 'vm-100-a@b', 'vm-100-$(id)') {
        like(refusal(sub { $plugin->alloc_image('pool', $scfg, 100, 'raw', $name, 4) }), qr/name/);
    }
    $plugin->alloc_image('pool.2', $scfg, 100, 'raw', undef, 4);
    is_deeply([volumes(), volumes(101)], [['pool:vm-100-disk-0'], []]);
    my ($total, $free, undef, $is_active) = $plugin->status('pool', $scfg);
    ok($is_active && $free > 0 && $total >= $free);
};

subtest "a running VM's disk is snapshotted and grown, and only then rolled back" => sub {
    my $vm = start($volume);
    $vm->io('write -q -P 1 0 4k');
    $plugin->volume_snapshot($scfg, 'pool', $volume, 'monday');
    $vm->io('write -q -P 2 0 4k');
    $plugin->volume_resize($scfg, 'pool', $volume, 16 << 20, 1);
    $vm->ask('block_resize', 'node-name' => 'top', size => 16 << 20);
    $vm->io('write -q 15M 4k');
    is(scalar($plugin->volume_size_info($scfg, 'pool', $volume)), 16 << 20);
    holds(1, $volume, 'monday');
    like(refusal(sub { $plugin->free_image('pool', $scfg, $volume) }), qr/in use/);

    undef $vm;
    $plugin->volume_snapshot_rollback($scfg, 'pool', $volume, 'monday');
    $plugin->volume_snapshot_delete($scfg, 'pool', $volume, 'monday');
    holds(1, $volume);
};

subtest 'neither a VM nor a container starts on a disk that a VM uses on another host' => sub {
    my $first = start($volume);
    on('g2');
    like(refusal(sub { start($volume) }), qr/in use on g1/);
    like(refusal(sub { $plugin->map_volume('pool', $scfg, $volume) }), qr/in use on g1/);
    on('g1');
    $first->io('write -q -P 1 0 4k');
    undef $first;
    on('g2');
    start($volume)->io('read -q -P 1 0 4k');
    on('g1');
};

subtest "a container keeps its volume while that is not connected, until Proxmox has moved it to another host" => sub {
    my $root = $plugin->alloc_image('mapped', $scfg, 106, 'raw', undef, 4);
    is(system("paddock --config $folder/admin.toml attachment create mapped.$root --host g1 >/dev/null"), 0);
    my $activate = sub { $plugin->activate_volume('mapped', $scfg, $root) };
    on('g2');
    like(refusal($activate), qr/in use on g1/, 'Proxmox does not know that host');
    configure('g1', 'lxc/106', "rootfs: mapped:$root,size=4K\n");
    configure('g1', 'qemu-server/107', "scsi0: mapped:${root}1\nscsi1: un-mapped:$root\n");
    like(refusal($activate), qr/in use on g1/);
    like(refusal(sub { $plugin->map_volume('mapped', $scfg, $root) }), qr/in use on g1/);
    unlink("$folder/nodes/g1/lxc/106.conf");
    is(refusal($activate), 'none');
    on('g1');
};

subtest 'a VM survives a failed migration, and then migrates' => sub {
    my ($source, $channel) = (start($volume), "unix:$folder/migration");
    on('g2');
    start($volume, '-incoming', $channel);
    $plugin->deactivate_volume('pool', $scfg, $volume);
    $source->io('write -q -P 3 0 4k');

    my $destination = start($volume, '-incoming', $channel);
    $source->ask('migrate', uri => $channel);
    sleep(0.1) until $destination->ask('query-status')->{running};
    $destination->io($_) for 'read -q -P 3 0 4k', 'write -q -P 4 0 4k';
    on('g1');
    undef $source;
    $plugin->deactivate_volume('pool', $scfg, $volume);
    $destination->io('write -q -P 5 0 4k');
    undef $destination;
    holds(5, $volume);
};

subtest "a hibernated VM's disk admits nobody else, and the VM wakes here or on another host" => sub {
    my $vm = start($volume);
    for my $host (qw(g1 g2 g1)) {
        hibernate($vm, 100, $volume);
        my $plain = "nbd+unix:///pool.$volume?socket=$scfg->{'paddock-socket'}";
        isnt(system("qemu-io -f raw -c 'write -q -P 6 0 4k' '$plain' 2>/dev/null"), 0, 'another client is refused');

        configure($host, 'qemu-server/109', "[PENDING]\nscsi1: pool:$volume\n");
        like(refusal(sub { start($volume) }), qr/belongs to a hibernated VM/, 'so is another VM');
        unlink("$folder/nodes/$host/qemu-server/109.conf");

        move_guest(100, $host) if $host ne $Proxmox::HOST;
        $vm = wake(100, $volume);
        $vm->io('read -q -P 5 0 4k');
    }
    undef $vm;
    $plugin->deactivate_volume('pool', $scfg, $volume);
    unlike(paddock("attachment list pool.$volume"), qr/writer/, 'a VM that has stopped leaves no token');
    unlink("$folder/nodes/g1/qemu-server/100.conf");
};

subtest 'a hibernated VM wakes nowhere once its disk may have changed, until an operator admits it' => sub {
    my $root = $plugin->alloc_image('pool', $scfg, 108, 'raw', undef, 8192);
    my $write = sub { is(system(qw(qemu-io -f raw -c), 'write -q 0 4k', scalar($plugin->path($scfg, $root, 'pool'))), 0) };
    my $take = sub { paddock("disk take-over pool.$root --yes"); paddock("gateway readmit $Proxmox::HOST") };
    my $vm = start($root);
    for my $change ($write, sub { $take->(); $write->() }) {
        hibernate($vm, 108, $root);
        $change->();
        for my $host (qw(g1 g1 g2 g1)) {
            move_guest(108, $host) if $host ne $Proxmox::HOST;
            like(refusal(sub { wake(108, $root) }), qr/QEMU has ended/, "refused on $host");
        }
        paddock("disk admit pool.$root");
        $vm = wake(108, $root);
    }
    hibernate($vm, 108, $root);
    is(refusal(sub { $plugin->free_image('pool', $scfg, $root) }), 'none');
    unlink("$folder/nodes/g1/qemu-server/108.conf");
};

subtest 'a VM that has woken and written does not wake again from the same memory' => sub {
    my $root = $plugin->alloc_image('pool', $scfg, 118, 'raw', undef, 8192);
    my $begin_to_wake = sub {
        my $vm = launch('', $root, '-incoming', "exec:cat $folder/memory");
        sleep(0.1) until $vm->ask('query-status')->{running};
        return $vm;
    };
    my $await_end = sub { sleep(0.1) while paddock("attachment list pool.$root") =~ /writer +yes/ };
    my %failures = (
        'its host dies' => sub ($vm) { kill('KILL', $vm->{pid}); $await_end->() },
        'its start fails' => sub ($vm) { $vm->ask('quit'); $await_end->(); $plugin->deactivate_volume('pool', $scfg, $root) },
    );
    my $vm = start($root);
    for my $failure (sort keys(%failures)) {
        hibernate($vm, 118, $root);
        $failures{$failure}->($begin_to_wake->());
        $vm = $begin_to_wake->();
        pass("it wakes again if $failure before its first write");
        $vm->io('write -q 0 4k');
        $failures{$failure}->($vm);
        like(refusal(sub { wake(118, $root) }), qr/QEMU has ended/, "it is refused if $failure after that");
        paddock("disk admit pool.$root");
        $vm = wake(118, $root);
    }
    undef $vm;
    $plugin->free_image('pool', $scfg, $root);
    unlink("$folder/nodes/g1/qemu-server/118.conf");
};

subtest "a VM's memory is saved to a volume whose path was taken before its activation, and is loaded from it" => sub {
    my $state = $plugin->alloc_image('pool', $scfg, 100, 'raw', 'vm-100-state-suspend-2027-01-01', 4096);
    my $path = $plugin->path($scfg, $state, 'pool');
    $plugin->activate_volume('pool', $scfg, $state);
    is(system(qw(qemu-io -f raw -c), 'write -q -P 7 0 4k', $path), 0);
    is(refusal(sub { launch('', $state, qw(-incoming defer)) }), 'none');
    $plugin->free_image('pool', $scfg, $state);
};

subtest 'a VM that was started without a token keeps its disk, and gets a token by migrating' => sub {
    my $root = $plugin->alloc_image('pool', $scfg, 110, 'raw', undef, 8192);
    my ($source, $channel) = (Vm->start($plugin->qemu_blockdev_options($scfg, 'pool', $root)), "unix:$folder/migration");
    $plugin->activate_volume('pool', $scfg, $root);
    $source->io('write -q -P 1 0 4k');
    on('g2');
    my $vm = start($root, '-incoming', $channel);
    $source->ask('migrate', uri => $channel);
    sleep(0.1) until $vm->ask('query-status')->{running};
    undef $source;
    hibernate($vm, 110, $root);
    is(refusal(sub { wake(110, $root)->io('read -q -P 1 0 4k') }), 'none');
    $plugin->free_image('pool', $scfg, $root);
    on('g1');
};

subtest 'a migrating VM gets a volume that was allocated for it, but no used one that its source does not have' => sub {
    my $new = $plugin->alloc_image('pool', $scfg, 112, 'raw', undef, 8192);
    on('g2');
    is(refusal(sub { start($new, qw(-incoming defer)) }), 'none');
    $plugin->deactivate_volume('pool', $scfg, $new);
    start($new)->io('write -q 0 4k');
    $plugin->deactivate_volume('pool', $scfg, $new);
    like(refusal(sub { start($new, qw(-incoming defer)) }), qr/QEMU has ended/);
    $plugin->free_image('pool', $scfg, $new);
    on('g1');
};

subtest 'a template is streamed to another storage, and its clone outlives it' => sub {
    my $template = $plugin->create_base('pool', $scfg, $volume);
    like(refusal(sub { $plugin->volume_resize($scfg, 'pool', $template, 32 << 20) }), qr/template/);
    my $clone = $plugin->clone_image($scfg, 'pool', $template, 101);
    open(my $output, '|-', 'dd', 'status=none', "of=$folder/stream");
    $plugin->volume_export($scfg, 'pool', $output, $template, 'raw+size', undef, undef, 0);
    close($output);
    $plugin->free_image('pool', $scfg, $template, 1);
    is_deeply(volumes(), ['pool:vm-101-disk-0']);
    holds(5, $clone);

    open(my $pipe, '-|', 'cat', "$folder/stream");
    open(my $file, '<', "$folder/stream");
    $plugin->volume_import($scfg, 'pool', $_, $clone, 'raw+size', undef, undef, 0, 1) for $pipe, $file;
    holds(5, "vm-101-disk-$_") for 1, 2;
};

subtest 'a volume can be freed twice, and a cloud-init drive has its path before it is mapped' => sub {
    my $drive = $plugin->alloc_image('pool', $scfg, 102, 'raw', 'vm-102-cloudinit', 4096);
    is(scalar($plugin->path($scfg, $drive, 'pool')), "/run/paddock-proxmox/pool.$drive");
    is(refusal(sub { $plugin->free_image('pool', $scfg, $drive) }), 'none') for 1, 2;
};

subtest "a new disk does not get the name of one that its VM has just given up" => sub {
    $plugin->free_image('pool', $scfg, $plugin->alloc_image('pool', $scfg, 104, 'raw', undef, 4));
    is($plugin->alloc_image('pool', $scfg, 104, 'raw', undef, 4), 'vm-104-disk-1');
};

subtest "a migration whose destination has died keeps the disk neither from growing nor from another host" => sub {
    my $paddock = "paddock --config $folder/admin.toml";
    my $state = $plugin->alloc_image('pool', $scfg, 105, 'raw', undef, 8192);
    system("$paddock attachment create pool.$state --host g1 >/dev/null");
    my $strand = sub { is(system("$paddock attachment create pool.$state --host n1 --standby >/dev/null"), 0) };
    $strand->();
    is(refusal(sub { $plugin->volume_resize($scfg, 'pool', $state, 16 << 20) }), 'none');
    $strand->();
    configure('g1', 'lxc/1', '');
    on('g2');
    {
        # Its VM may also have moved there, and not have written yet.
        local $ENV{PVE_MIGRATED_FROM} = 'n1';
        refusal(sub { $plugin->activate_volume('pool', $scfg, $state) });
        like(`$paddock attachment list pool.$state`, qr/n1 +standby/);
    }
    is(refusal(sub { $plugin->activate_volume('pool', $scfg, $state) }), 'none');
    unlike(`$paddock attachment list pool.$state`, qr/n1 +standby/);
    on('g1');
};

subtest 'a VM that is restarted on another host alone has a disk that it only reads, and can grow it' => sub {
    my $paddock = "paddock --config $folder/admin.toml";
    my $archive = $plugin->alloc_image('pool', $scfg, 103, 'raw', undef, 8192);
    my $old = start($archive);
    my $plain = $plugin->alloc_image('pool', $scfg, 111, 'raw', undef, 8192);
    my $without_token = Vm->start($plugin->qemu_blockdev_options($scfg, 'pool', $plain));
    $old->io('write -q -P 1 0 4k');
    configure('g1', 'qemu-server/103', "scsi0: pool:$archive\n");
    system("$paddock dev pause --dir $folder g1");
    sleep(0.1) while `$paddock --json attachment list pool.$archive` =~ /"connected": ?true/;
    on('g2');
    like(refusal(sub { start($archive) }), qr/in use on g1/);
    {
        no warnings 'once';
        local $PVE::Storage::Custom::PaddockPlugin::HOLD_SECONDS = 0;
        like(refusal(sub { start($plain) }), qr/held for g1/);
    }
    is(system("$paddock gateway hold 1s >/dev/null"), 0);
    start($plain)->io('write -q 0 4k');
    on('g1');
    move_guest(103, 'g2');
    my $new = start($archive);
    $new->io('read -q -P 1 0 4k');
    like(`$paddock attachment list pool.$archive`, qr/g2 +writer/);
    is(refusal(sub { $plugin->volume_resize($scfg, 'pool', $archive, 16 << 20) }), 'none');
    on('n1');
    for my $case ([g1 => qr/does not have it/], [g2 => qr/^none$/]) {
        my ($source, $outcome) = @$case;
        local $ENV{PVE_MIGRATED_FROM} = $source;
        like(refusal(sub { $plugin->activate_volume('pool', $scfg, $archive) }), $outcome);
    }
    system("$paddock dev resume --dir $folder g1");
    # They have lost their disks, and would try to reconnect for ten minutes before they end.
    kill('KILL', $old->{pid}, $without_token->{pid});
};

done_testing;
