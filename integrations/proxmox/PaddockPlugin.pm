package PVE::Storage::Custom::PaddockPlugin;

# Paddock's storage plugin for Proxmox VE. The volume STORAGE:NAME is the disk STORAGE.NAME.
#
# QEMU opens a disk over NBD, on the gateway's socket. Containers, TPM states and cloud-init images are mapped as block
# devices. The plugin reaches the cluster only through the `paddock` command.

use v5.36;

use Fcntl qw(SEEK_END);
use IPC::Open3 qw(open3);
use JSON::PP qw(decode_json);
use List::Util qw(any first);
use Time::HiRes qw(sleep);

use PVE::INotify;

use base qw(PVE::Storage::Plugin);

# The snapshot that a template's clones start from. No snapshot of Proxmox's has a dot in its name.
my $BASE = 'template.base';
# Has a link to the device of each disk that is mapped on this host.
my $MAPPED = '/run/paddock-proxmox';
my $STREAM = 'raw+size';
# How long a start waits for the gateway of a disk's last host to return, or for that host's hold to end.
our $HOLD_SECONDS = 60;
# Has a folder for each Proxmox host, with the configurations of that host's guests.
our $HOSTS = '/etc/pve/nodes';
# Has an empty file for each disk that is activated on this host.
our $ACTIVE = '/run/paddock-proxmox-active';
# The label of the token that holds a hibernated VM's disk.
my $HIBERNATED = 'proxmox-hibernated';

sub api ($class) {
    my $version = PVE::Storage::APIVER();
    return $version < 12 ? 12 : $version > 17 ? 17 : $version;
}

sub type ($class) { 'paddock' }

sub plugindata ($class) {
    return {
        content => [{ images => 1, rootdir => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
        meta => { 'display-name' => 'Paddock' },
    };
}

sub properties ($class) {
    my %path = (type => 'string', pattern => '/[\w./-]+');
    return {
        'paddock-config' => { %path, description => "An admin's configuration.", default => '/etc/paddock/admin.toml' },
        'paddock-socket' => { %path, description => "The gateway's NBD socket.", default => '/run/paddock/nbd.sock' },
    };
}

sub options ($class) {
    return { map { $_ => { optional => 1 } } qw(paddock-config paddock-socket content nodes disable shared bwlimit) };
}

# If Proxmox took the storage for a local one, it would copy a migrating VM's disks and then delete them.
sub check_config ($class, @arguments) {
    my $checked = $class->SUPER::check_config(@arguments);
    $checked->{shared} = 1;
    return $checked;
}

my sub setting ($scfg, $name) {
    return $scfg->{"paddock-$name"} // __PACKAGE__->properties->{"paddock-$name"}{default};
}

my sub command ($scfg, @words) { ('paddock', '--config', setting($scfg, 'config'), @words) }

# Returns a command's result, or dies with its refusal. It returns nothing if the refusal's code matches the pattern.
my sub paddock_unless ($pattern, $scfg, @words) {
    open(my $pipe, '-|', command($scfg, '--json', @words)) or die "cannot run paddock: $!\n";
    # The match is for Proxmox's daemons, which run in taint mode.
    my ($json) = join('', <$pipe>) =~ /(.+)/s or die "paddock @words has failed\n";
    close($pipe);
    my $result = decode_json($json);
    return $result if ref($result) ne 'HASH' || !$result->{error};
    return if $pattern && $result->{error}{code} =~ $pattern;
    die join('; ', grep {defined} $result->{error}->@{qw(message cause next)}) . "\n";
}

my sub paddock (@command) { paddock_unless(undef, @command) }

# For what Proxmox may repeat after the disk or the snapshot has been removed.
my sub paddock_unless_gone (@command) { paddock_unless(qr/^no_such_(disk|snapshot)$/, @command) }

my sub stream ($scfg, $input, $output, @words) {
    # open3 closes the descriptor that it is given as input.
    open(my $copy, '<&', $input) or die "cannot run paddock: $!\n";
    waitpid(open3('<&' . fileno($copy), '>&' . fileno($output), '>&STDERR', command($scfg, @words)), 0);
    die "paddock @words has failed\n" if $?;
}

# QEMU opens disks by name, which only a gateway that the credential's project trusts may do with a private one.
my sub trust_this_host ($scfg) {
    my $host = PVE::INotify::nodename();
    return if any { $_ eq $host } map { $_->{trusted_gateways}->@* } paddock($scfg, qw(project list))->@*;
    paddock_unless(qr/^(no_project|needs_format)$/, $scfg, qw(project trust), $host);
}

my sub trust_for ($scfg, $disk) {
    trust_this_host($scfg) if any { $_->{private} } paddock($scfg, qw(disk list --prefix), $disk)->@*;
}

# Names

sub parse_volname ($class, $volname) {
    my ($name, $kind, $vmid) = $volname =~ /^((vm|base)-(\d+)-[\w-]+)\z/a or die "'$volname' is no Paddock volume's name\n";
    return ('images', $name, $vmid, undef, undef, $kind eq 'base', 'raw');
}

my sub disk ($storeid, $volname) { "$storeid." . (__PACKAGE__->parse_volname($volname))[1] }

# What a client opens. A disk admits one client, so a template is read through its snapshot, which admits many.
my sub export_of ($storeid, $volname, $snapshot = undef) {
    $snapshot ||= $BASE if $volname =~ /^base-/;
    return disk($storeid, $volname) . ($snapshot ? "\@$snapshot" : '');
}

# A running VM may be refused a new disk under a name that it has had, so the names in the trash are not used again.
my sub free_name ($storeid, $scfg, $vmid) {
    my @disks = map { paddock($scfg, $_, qw(list --prefix), "$storeid.")->@* } qw(disk trash);
    my %is_taken = map { $_->{name} =~ /^\Q$storeid\E\.(?:vm|base)-$vmid-disk-(\d+)\z/ ? ($1 => 1) : () } @disks;
    return "vm-$vmid-disk-" . first { !$is_taken{$_} } 0 .. keys(%is_taken);
}

my sub new_name ($storeid, $scfg, $vmid, $name) {
    return free_name($storeid, $scfg, $vmid) if !$name;
    die "the name '$name' does not start with 'vm-$vmid-'\n" if $name !~ /^(vm|base)-$vmid-/;
    return $name;
}

# Proxmox rewrites this image while QEMU has it open, and two programs can share a disk only as a device.
my sub is_always_mapped ($export) { scalar($export =~ /^[^@]*-cloudinit$/) }

# Proxmox may ask for the path before it activates the volume.
sub path ($class, $scfg, $volname, $storeid, $snapshot = undef, @) {
    my ($export, $socket) = (export_of($storeid, $volname, $snapshot), setting($scfg, 'socket'));
    my $is_mapped = is_always_mapped($export) || -b "$MAPPED/$export";
    my $path = $is_mapped ? "$MAPPED/$export" : "nbd+unix:///$export?socket=$socket";
    return wantarray ? ($path, ($class->parse_volname($volname))[2, 0]) : $path;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine_version = undef, $options = undef, @) {
    my $export = export_of($storeid, $volname, $options->{'snapshot-name'});
    return { driver => 'host_device', filename => "$MAPPED/$export" } if -b "$MAPPED/$export";
    my $server = { type => 'unix', path => setting($scfg, 'socket') };
    return { driver => 'nbd', server => $server, export => $export, 'reconnect-delay' => 600 };
}

# Hibernation
#
# A token holds each disk while its VM is hibernated. Nobody can change the disk behind the saved guest without ending
# that token, so the guest may wake only if the token is still there.

my sub is_hibernated ($storeid, $volname) {
    for my $path (glob("$HOSTS/" . PVE::INotify::nodename() . '/qemu-server/*.conf')) {
        open(my $file, '<', $path) or die "cannot read $path: $!\n";
        my $present = join('', <$file>) =~ s/^\[.*//msr;
        return 1 if $present =~ /^lock: suspended$/m && $present =~ /^(?!vmstate)\w+: (.*[,=])?\Q$storeid:$volname\E(,|$)/m;
    }
    return 0;
}

# Returns whether there was such a token.
my sub end_hibernation ($scfg, $disk) {
    my $all = paddock_unless_gone($scfg, qw(attachment list), $disk) // [];
    my $holder = first { $_->{token} && ($_->{label} // '') eq $HIBERNATED } @$all or return 0;
    paddock($scfg, qw(attachment remove), $holder->{token});
    return 1;
}

my sub note_activation ($scfg, $storeid, $volname) {
    my $disk = disk($storeid, $volname);
    if (!end_hibernation($scfg, $disk) && !-e "$ACTIVE/$disk" && is_hibernated($storeid, $volname)) {
        my $host = PVE::INotify::nodename();
        die "$disk may have changed since its VM was hibernated; delete the VM's saved state, or, if the disk is as "
            . "that VM left it, run `paddock attachment create $disk --host $host --label $HIBERNATED`\n";
    }
    mkdir($ACTIVE);
    open(my $file, '>', "$ACTIVE/$disk") or warn "cannot make $ACTIVE/$disk: $!\n";
}

# Proxmox also deactivates the volumes of a VM that was refused, and those must get no token.
my sub note_deactivation ($scfg, $storeid, $volname) {
    my $disk = disk($storeid, $volname);
    return if !unlink("$ACTIVE/$disk") || !is_hibernated($storeid, $volname);
    paddock($scfg, qw(attachment create --host), PVE::INotify::nodename(), '--label', $HIBERNATED, $disk);
}

# The storage and its volumes

sub activate_storage ($class, @) { 1 }

sub status ($class, $storeid, $scfg, @) {
    my $status = paddock($scfg, 'status');
    my ($used, $free) = (int($status->{used_bytes} / 3), $status->{writable_bytes});
    return ($used + $free, $free, $used, $status->{quorum} ? 1 : 0);
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $wanted = undef, @) {
    my @images;
    for my $disk (paddock($scfg, qw(disk list --prefix), "$storeid.")->@*) {
        my (undef, $name, $owner) = eval { $class->parse_volname(substr($disk->{name}, length("$storeid."))) } or next;
        my $volid = "$storeid:$name";
        next if $wanted ? !any { $_ eq $volid } @$wanted : defined($vmid) && $owner ne $vmid;
        push @images, { volid => $volid, vmid => $owner, size => $disk->{size}, ctime => $disk->{created}, format => 'raw' };
    }
    return \@images;
}

sub volume_size_info ($class, $scfg, $storeid, $volname, @) {
    my $disk = paddock($scfg, qw(disk info), disk($storeid, $volname));
    return wantarray ? ($disk->{size}, 'raw', $disk->{used_bytes} // 0, undef, $disk->{created}) : $disk->{size};
}

sub volume_has_feature ($class, $scfg, $feature, $storeid, $volname, $snapshot = undef, @) {
    my %features = (
        disk => [qw(snapshot template copy sparseinit rename)],
        template => [qw(clone copy sparseinit)],
        snapshot => [qw(snapshot clone copy)],
    );
    return any { $_ eq $feature } $features{ $snapshot ? 'snapshot' : $volname =~ /^base-/ ? 'template' : 'disk' }->@*;
}

sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $name, $kibibytes, @) {
    die "Paddock's disks are raw, and not $format\n" if $format ne 'raw';
    $name = new_name($storeid, $scfg, $vmid, $name);
    paddock($scfg, qw(disk create), disk($storeid, $name), "${kibibytes}K");
    return $name;
}

# The disk goes to Paddock's trash. Its clones go on working.
sub free_image ($class, $storeid, $scfg, $volname, @) {
    $class->deactivate_volume($storeid, $scfg, $volname);
    end_hibernation($scfg, disk($storeid, $volname));
    paddock_unless_gone($scfg, qw(disk remove --yes --with-snapshots), disk($storeid, $volname));
    return undef;
}

sub rename_volume ($class, $scfg, $storeid, $volname, $vmid, $name = undef, @) {
    $name = new_name($storeid, $scfg, $vmid, $name);
    $class->deactivate_volume($storeid, $scfg, $volname);
    end_hibernation($scfg, disk($storeid, $volname));
    paddock($scfg, qw(disk rename), disk($storeid, $volname), disk($storeid, $name));
    return "$storeid:$name";
}

# NBD tells a size only at a connection's start. The gateway hangs up when the disk grows, and QEMU reconnects at its
# next request. So this makes requests until QEMU accepts the size, as Proxmox is about to demand.
my sub show_size_to_vm ($vmid, $disk, $bytes) {
    require PVE::QemuServer::Monitor;
    my $ask = sub (@command) { PVE::QemuServer::Monitor::mon_cmd($vmid, @command) };
    my $node = first { $_->{drv} eq 'nbd' && $_->{file} =~ m{/\Q$disk\E\?} } $ask->('query-named-block-nodes')->@* or return;
    for (1 .. 50) {
        $ask->('human-monitor-command', 'command-line' => qq(qemu-io $node->{'node-name'} "read -q 0 512"));
        return if eval { $ask->('block_resize', 'node-name' => $node->{'node-name'}, size => int($bytes)); 1 };
        sleep(0.2);
    }
    die "the disk has grown, but the VM will see that only after its restart; "
        . "set reconnect_on_growth in the gateway's configuration: $@";
}

# Proxmox grows a container's file system next.
my sub await_size ($path, $bytes) {
    open(my $device, '<', $path) or die "cannot open $path: $!\n";
    for (1 .. 50) {
        return if sysseek($device, 0, SEEK_END) >= $bytes;
        sleep(0.2);
    }
    die "the disk has grown, but this host's gateway has not told the kernel\n";
}

my sub has_standby ($scfg, $disk) {
    return any { $_->{role} eq 'standby' && $_->{connected} } paddock($scfg, qw(attachment list), $disk)->@*;
}

# A VM that has not written a disk since it migrated is still its standby. If the source has died, nothing else ends that.
# Nor does anything else cancel a migration whose destination has died.
my sub end_old_migration ($scfg, $disk) {
    return paddock_unless(qr/^in_use$/, $scfg, qw(disk migrate --finish), $disk) if has_standby($scfg, $disk);
    my $destination = paddock($scfg, qw(disk info), $disk)->{migrating_to} // return;
    return if any { $_ eq $destination } PVE::INotify::nodename(), $ENV{PVE_MIGRATED_FROM} // ();
    paddock($scfg, qw(disk migrate --cancel), $disk);
}

sub volume_resize ($class, $scfg, $storeid, $volname, $bytes, $is_running = 0, $snapshot = undef, @) {
    die "a snapshot cannot be resized\n" if $snapshot;
    die "a template cannot be resized, since its clones start from its snapshot\n" if $volname =~ /^base-/;
    my $disk = disk($storeid, $volname);
    end_old_migration($scfg, $disk);
    paddock($scfg, qw(disk grow), $disk, $bytes);
    if (-b "$MAPPED/$disk") {
        await_size("$MAPPED/$disk", $bytes);
    } elsif ($is_running) {
        show_size_to_vm(($class->parse_volname($volname))[2], $disk, $bytes);
    }
    return undef;
}

# Snapshots, templates and clones

sub volume_snapshot_needs_fsfreeze ($class, @) { 1 }

sub volume_snapshot ($class, $scfg, $storeid, $volname, $snapshot, @) {
    paddock($scfg, qw(disk snapshot --), disk($storeid, $volname), $snapshot);
    return undef;
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $volname, $snapshot, @) {
    $class->deactivate_volume($storeid, $scfg, $volname);
    end_hibernation($scfg, disk($storeid, $volname));
    paddock($scfg, qw(disk roll-back --yes), disk($storeid, $volname) . "\@$snapshot");
    return undef;
}

sub volume_snapshot_delete ($class, $scfg, $storeid, $volname, $snapshot, @) {
    $class->deactivate_volume($storeid, $scfg, $volname, $snapshot);
    paddock_unless_gone($scfg, qw(disk remove --yes), disk($storeid, $volname) . "\@$snapshot");
    return undef;
}

sub create_base ($class, $storeid, $scfg, $volname, @) {
    (my $name = $volname) =~ s/^vm-/base-/ or die "'$volname' is a template's already\n";
    # An attempt that was interrupted may have left the snapshot, and the VM may have run since.
    if (any { $_->{name} eq $BASE } paddock($scfg, qw(disk info), disk($storeid, $volname))->{snapshots}->@*) {
        $class->volume_snapshot_delete($scfg, $storeid, $volname, $BASE);
    }
    $class->volume_snapshot($scfg, $storeid, $volname, $BASE);
    $class->rename_volume($scfg, $storeid, $volname, ($class->parse_volname($volname))[2], $name);
    return $name;
}

sub clone_image ($class, $scfg, $storeid, $volname, $vmid, $snapshot = undef, @) {
    my $name = new_name($storeid, $scfg, $vmid, undef);
    paddock($scfg, qw(disk clone), export_of($storeid, $volname, $snapshot), disk($storeid, $name));
    return $name;
}

# Using a volume on this host

# Whether the disk's VM may be about to migrate from that host. While its gateway is away, that is not known yet.
my sub may_run_on ($scfg, $disk, $host) {
    my $deadline = time() + $HOLD_SECONDS;
    while (paddock($scfg, qw(disk info), $disk)->{in_use}) {
        return 1 if any { $_->{host} eq $host && !$_->{gateway_away} } paddock($scfg, qw(attachment list), $disk)->@*;
        die "$disk is held for $host, whose gateway is away; try again, or run `paddock disk take-over $disk`\n"
            if time() >= $deadline;
        sleep(1);
    }
    return 0;
}

# Whether Proxmox knows that host, and none of its guests names the disk. Proxmox gives a guest to another host only once
# the guest has stopped, or its host is fenced.
my sub has_no_guest_with ($host, $disk) {
    return 0 if !-d "$HOSTS/$host";
    my $volid = $disk =~ s/\.([^.]+)\z/:$1/r;
    for my $path (glob("$HOSTS/$host/{lxc,qemu-server}/*.conf")) {
        open(my $file, '<', $path) or die "cannot read $path: $!\n";
        return 0 if any {/(?<![\w.-])\Q$volid\E(?![\w-])/} <$file>;
    }
    return 1;
}

# A second guest would find the disk changing under it, and then take it from the first. One that has just stopped may
# still be listed for a moment. Proxmox names a source only when it starts a VM that migrates.
my sub refuse_second_guest ($scfg, $disk) {
    return if $ENV{PVE_MIGRATED_FROM} || $disk =~ /@/ || is_always_mapped($disk);
    my $writer;
    for (1 .. 10) {
        $writer = first { $_->{role} eq 'writer' } paddock($scfg, qw(attachment list), $disk)->@* or return;
        return if $writer->{host} eq PVE::INotify::nodename();
        if ($writer->{token}) {
            # A mapped device also has no connection while its gateway restarts.
            return if !$writer->{connected} && has_no_guest_with($writer->{host}, $disk);
        } elsif (!may_run_on($scfg, $disk, $writer->{host})) {
            return;
        }
        sleep(0.2);
    }
    die "$disk is in use on $writer->{host}; stop its guest there, or run `paddock disk take-over $disk`\n";
}

# Runs a command that may begin a migration. Proxmox names the source when it starts a VM that migrates. Anything else,
# such as a copy, brings no guest's memory.
my sub paddock_from_source ($scfg, $disk, @command) {
    return paddock_unless(qr/^replaced_vm_may_run$/, $scfg, @command, $disk) // do {
        my $source = $ENV{PVE_MIGRATED_FROM} || paddock($scfg, qw(disk info), $disk)->{attached_to} // '';
        # The match is for taint mode.
        paddock($scfg, @command, (map {"--from=$_"} $source =~ /(.+)/), $disk);
    };
}

# Proxmox may be about to load saved memory, or to plug the disk into a VM that has migrated. A hibernated VM's
# disk has been held by a token until now, and a snapshot's disks are rolled back with its memory. A cluster of format 3
# lacks the command, and needs none.
my sub admit_saved_guest ($scfg, $disk) {
    eval { paddock($scfg, qw(disk admit), $disk) };
}

# If the disk's guest comes from another host, this one becomes its standby, which takes the disk with its first write.
# After a host's death, its VM must get all its disks at once, as their only client.
sub activate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my ($disk, $host) = (export_of($storeid, $volname, $snapshot), PVE::INotify::nodename());
    trust_for($scfg, disk($storeid, $volname));
    return 1 if $disk =~ /@/;
    note_activation($scfg, $storeid, $volname) if !is_always_mapped($disk);
    if (-b "$MAPPED/$disk") {
        return 1 if any { $_->{host} eq $host && $_->{token} } paddock($scfg, qw(attachment list), $disk)->@*;
        # The kernel keeps a device whose token has ended.
        $class->unmap_volume($storeid, $scfg, $volname);
    }
    end_old_migration($scfg, $disk);
    return $class->map_volume($storeid, $scfg, $volname) if is_always_mapped($disk);
    refuse_second_guest($scfg, $disk);
    my $writer = first { $_->{role} eq 'writer' } paddock($scfg, qw(attachment list), $disk)->@*;
    if ($writer && $writer->{host} ne $host && ($writer->{token} || may_run_on($scfg, $disk, $writer->{host}))) {
        paddock_from_source($scfg, $disk, qw(disk migrate --to), $host);
        return 1;
    }
    # The disk was mapped when this host went down.
    $class->unmap_volume($storeid, $scfg, $volname) if $writer && $writer->{token};
    admit_saved_guest($scfg, $disk) if !$ENV{PVE_MIGRATED_FROM} && !($writer && $writer->{connected});
    return 1;
}

# A migration that succeeds ends by itself, with the source's QEMU. One that has failed is cancelled here.
sub deactivate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my ($disk, $host) = (export_of($storeid, $volname, $snapshot), PVE::INotify::nodename());
    $class->unmap_volume($storeid, $scfg, $volname, $snapshot);
    return 1 if $disk =~ /@/;
    note_deactivation($scfg, $storeid, $volname);
    return 1 if ((paddock_unless_gone($scfg, qw(disk info), $disk) // {})->{migrating_to} // '') ne $host;
    return 1 if has_standby($scfg, $disk);
    paddock($scfg, qw(disk migrate --cancel), $disk);
    return 1;
}

sub map_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my $export = export_of($storeid, $volname, $snapshot);
    refuse_second_guest($scfg, $export);
    my $mapped = paddock_from_source($scfg, $export, qw(disk map --standby --host), PVE::INotify::nodename());
    # The link leads through the UUID, since the kernel gives a removed device's name to the next.
    my $stable = "/dev/disk/by-id/nvme-uuid.$mapped->{uuid}";
    system(qw(udevadm wait --timeout 60), $stable) == 0 or die "udev has not made $stable\n";
    mkdir($MAPPED);
    unlink("$MAPPED/$export");
    symlink($stable, "$MAPPED/$export") or die "cannot make $MAPPED/$export: $!\n";
    return $mapped->{device};
}

sub unmap_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my $export = export_of($storeid, $volname, $snapshot);
    paddock_unless_gone($scfg, qw(disk unmap --host), PVE::INotify::nodename(), $export);
    unlink("$MAPPED/$export");
    return 1;
}

# Moving a volume to or from another storage

sub volume_export_formats ($class, $scfg, $storeid, $volname, $snapshot = undef, $since = undef, $with_snapshots = 0, @) {
    return $since || $with_snapshots ? () : ($STREAM);
}

sub volume_import_formats ($class, @arguments) { $class->volume_export_formats(@arguments) }

my sub check_stream ($format, $since, $with_snapshots) {
    die "Paddock moves a volume only as $STREAM, without its snapshots\n" if $format ne $STREAM || $since || $with_snapshots;
}

sub volume_export ($class, $scfg, $storeid, $output, $volname, $format, $snapshot, $since, $with_snapshots, @) {
    check_stream($format, $since, $with_snapshots);
    my $disk = paddock($scfg, qw(disk info), disk($storeid, $volname));
    trust_this_host($scfg) if $disk->{private};
    my $source = $snapshot ? first { $_->{name} eq $snapshot } $disk->{snapshots}->@* : $disk;
    PVE::Storage::Plugin::write_common_header($output, $source->{size} // die "there is no snapshot '$snapshot'\n");
    open(my $nothing, '<', '/dev/null') or die "cannot open /dev/null: $!\n";
    my @words = (qw(disk export --raw --socket), setting($scfg, 'socket'), export_of($storeid, $volname, $snapshot), '-');
    stream($scfg, $nothing, $output, @words);
    return undef;
}

sub volume_import ($class, $scfg, $storeid, $input, $volname, $format, $snapshot, $since, $with_snapshots, $may_rename = 0, @) {
    check_stream($format, $since, $with_snapshots);
    if ($may_rename && $class->list_images($storeid, $scfg, undef, ["$storeid:$volname"])->@*) {
        $volname = new_name($storeid, $scfg, ($class->parse_volname($volname))[2], undef);
    }
    # A node of an earlier release does not know this request. If the trust was needed, the import says so.
    eval { trust_this_host($scfg) };
    my ($bytes) = PVE::Storage::Plugin::read_common_header($input);
    my @words = (qw(disk import --raw --socket), setting($scfg, 'socket'), '--size', $bytes =~ /(\d+)/);
    stream($scfg, $input, \*STDERR, @words, '-', disk($storeid, $volname));
    $class->volume_snapshot($scfg, $storeid, $volname, $BASE) if $volname =~ /^base-/;
    return "$storeid:$volname";
}

1;
