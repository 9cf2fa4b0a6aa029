package PVE::Storage::Custom::PaddockPlugin;

# Paddock's storage plugin for Proxmox VE. The volume STORAGE:NAME is the disk STORAGE.NAME.
#
# QEMU opens a disk over NBD, on the gateway's socket, with a token. Containers, TPM states and cloud-init images are
# mapped as block devices. The plugin reaches the cluster only through the `paddock` command.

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
# Has a link for each disk that was activated here to wake a VM. It says which client had the disk's token last.
our $WAKING = '/run/paddock-proxmox-waking';
my $STREAM = 'raw+size';
# How long a start waits for the gateway of a disk's last host to return, or for that host's hold to end.
our $HOLD_SECONDS = 60;
# Has a folder for each Proxmox host, with the configurations of that host's guests.
our $HOSTS = '/etc/pve/nodes';
# The label of the tokens with which QEMU and its tools open disks.
my $LABEL = 'proxmox';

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

# Proxmox defines `pool` itself, for Ceph and ZFS.
sub options ($class) {
    my @options = qw(paddock-config paddock-socket pool content nodes disable shared bwlimit);
    return { map { $_ => { optional => 1 } } @options };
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

my sub in_pool ($scfg) { defined($scfg->{pool}) ? "--pool=$scfg->{pool}" : () }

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

# Snapshots and saved memory are opened by name, which only a gateway that the credential's project trusts may do with a private one.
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

# Proxmox asks for the path of a VM's saved memory before it activates that volume, so no token can be part of the path.
my sub is_saved_memory ($disk) { scalar($disk =~ /\.vm-\d+-state-[\w-]+\z/) }

# Proxmox's guests

# The text of each guest's configuration on the hosts that match the pattern, by its path.
my sub configurations ($hosts) {
    return map {
        open(my $file, '<', $_) or $!{ENOENT} or die "cannot read $_: $!\n";
        fileno($file) ? ($_ => join('', <$file>)) : ();
    } glob("$HOSTS/$hosts/{lxc,qemu-server}/*.conf");
}

# Matches the disk's volume in a configuration.
my sub mention_of ($disk) {
    my $volid = $disk =~ s/\.([^.]+)\z/:$1/r;
    return qr/(?<![\w.-])\Q$volid\E(?![\w-])/;
}

# Whether Proxmox knows that host, and none of its guests names the disk. Proxmox gives a guest to another host only once
# the guest has stopped, or its host is fenced.
my sub has_no_guest_with ($host, $disk) {
    my ($mention, %texts) = (mention_of($disk), configurations($host));
    return -d "$HOSTS/$host" && !any {/$mention/} values(%texts);
}

# Whether the disk belongs to a hibernated VM. Such a VM has `vmstate` ahead of its configuration's first section, also
# after `qm unlock`. The saved memory includes the state of its TPM.
my sub is_hibernated ($disk, %texts) {
    my $mention = mention_of($disk);
    return any { /^vmstate: /m && /^(?!vmstate|tpmstate|unused)\w+: .*$mention/m } map {s/^\[.*//msr} values(%texts);
}

# Tokens
#
# A disk has a token from its activation to its deactivation, and keeps it while its VM is hibernated. Proxmox tells a
# storage nothing of a hibernation, so the token must be there before one. Nobody can change the disk without using or
# ending the token. So a VM may wake if the token's latest client was a hypervisor that has quit, unless that had itself
# been woken from the same memory.

my sub is_ours ($attachment) { $attachment->{token} && $attachment->{label} =~ /^$LABEL\b/ }

my sub is_here ($attachment) { $attachment->{host} eq PVE::INotify::nodename() }

my sub tokens ($scfg, $disk) { grep { is_ours($_) } (paddock_unless_gone($scfg, qw(attachment list), $disk) // [])->@* }

my sub token_command () { (qw(attachment create --host), PVE::INotify::nodename(), '--label', $LABEL) }

# A token that is not connected may only be waiting for its gateway, unless Proxmox has taken its guest from its host.
my sub is_unused ($token, $disk) {
    return $token->{idle} || !is_here($token) && !$token->{connected} && has_no_guest_with($token->{host}, $disk);
}

my sub end_tokens ($scfg, $disk, @tokens) {
    paddock($scfg, qw(attachment remove), $_->{token}) for grep { is_unused($_, $disk) } @tokens;
}

# A QEMU that has just ended may still be listed for a moment.
my sub settled_tokens ($scfg, $disk) {
    my @tokens;
    for (1 .. 10) {
        @tokens = tokens($scfg, $disk);
        last if !any { is_here($_) && !$_->{idle} } @tokens;
        sleep(0.2);
    }
    return @tokens;
}

my sub release ($scfg, $disk) { end_tokens($scfg, $disk, settled_tokens($scfg, $disk)) }

my sub with_token ($scfg, $export) {
    my $token = $export !~ /@/ && first { is_here($_) } tokens($scfg, $export);
    # The match is for taint mode.
    return $token && $token->{token} =~ /(.+)/ ? "$export~$1" : $export;
}

# Proxmox may ask for the path before it activates the volume.
sub path ($class, $scfg, $volname, $storeid, $snapshot = undef, @) {
    my ($export, $socket) = (export_of($storeid, $volname, $snapshot), setting($scfg, 'socket'));
    my $is_mapped = is_always_mapped($export) || -b "$MAPPED/$export";
    my $path = $is_mapped ? "$MAPPED/$export" : 'nbd+unix:///' . with_token($scfg, $export) . "?socket=$socket";
    return wantarray ? ($path, ($class->parse_volname($volname))[2, 0]) : $path;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine_version = undef, $options = undef, @) {
    my $export = export_of($storeid, $volname, $options->{'snapshot-name'});
    return { driver => 'host_device', filename => "$MAPPED/$export" } if -b "$MAPPED/$export";
    my $server = { type => 'unix', path => setting($scfg, 'socket') };
    return { driver => 'nbd', server => $server, export => with_token($scfg, $export), 'reconnect-delay' => 600 };
}

# The storage and its volumes

sub activate_storage ($class, @) { 1 }

sub status ($class, $storeid, $scfg, @) {
    my $status = paddock($scfg, 'status');
    # A node of an earlier release lists no pools.
    my ($name, $pools) = ($scfg->{pool} // 'default', $status->{pools} // []);
    my ($pool) = grep { $_->{name} eq $name } @$pools ? @$pools : { %$status, name => 'default' };
    die "Paddock has no pool $name\n" if !$pool;
    my ($used, $free) = (int($pool->{used_bytes} / 3), $pool->{writable_bytes});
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
    paddock($scfg, qw(disk create), disk($storeid, $name), "${kibibytes}K", in_pool($scfg));
    return $name;
}

# Frees the disk also from a hibernated VM, which then cannot wake.
my sub give_up ($storeid, $scfg, $volname) {
    my $disk = disk($storeid, $volname);
    __PACKAGE__->deactivate_volume($storeid, $scfg, $volname);
    end_tokens($scfg, $disk, tokens($scfg, $disk));
}

# The disk goes to Paddock's trash. Its clones go on working.
sub free_image ($class, $storeid, $scfg, $volname, @) {
    give_up($storeid, $scfg, $volname);
    paddock_unless_gone($scfg, qw(disk remove --yes --with-snapshots), disk($storeid, $volname));
    return undef;
}

sub rename_volume ($class, $scfg, $storeid, $volname, $vmid, $name = undef, @) {
    $name = new_name($storeid, $scfg, $vmid, $name);
    give_up($storeid, $scfg, $volname);
    paddock($scfg, qw(disk rename), disk($storeid, $volname), disk($storeid, $name));
    return "$storeid:$name";
}

# NBD tells a size only at a connection's start. The gateway hangs up when the disk grows, and QEMU reconnects at its
# next request. So this makes requests until QEMU accepts the size, as Proxmox is about to demand.
my sub show_size_to_vm ($vmid, $disk, $bytes) {
    require PVE::QemuServer::Monitor;
    my $ask = sub (@command) { PVE::QemuServer::Monitor::mon_cmd($vmid, @command) };
    my $node = first { $_->{drv} eq 'nbd' && $_->{file} =~ m{/\Q$disk\E[~?]} } $ask->('query-named-block-nodes')->@* or return;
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
    end_tokens($scfg, $disk, grep { !is_here($_) } tokens($scfg, $disk)) if !is_hibernated($disk, configurations('*'));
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
    give_up($storeid, $scfg, $volname);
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

# A second guest would find the disk changing under it, and then take it from the first. One that has just stopped may
# still be listed for a moment. Proxmox names a source only when it starts a VM that migrates.
my sub refuse_second_guest ($scfg, $disk) {
    return if $ENV{PVE_MIGRATED_FROM} || $disk =~ /@/ || is_always_mapped($disk);
    my $writer;
    for (1 .. 10) {
        $writer = first { $_->{role} eq 'writer' } paddock($scfg, qw(attachment list), $disk)->@* or return;
        return if is_here($writer) || is_ours($writer) && $writer->{idle};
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

# Lets a QEMU in that has loaded its guest. A cluster of format 3 lacks the command, and needs none.
my sub admit_loaded_guest ($scfg, $disk) {
    eval { paddock($scfg, qw(disk admit), $disk) };
}

# Has the gateway let the VM in if the disk is as it left it. Otherwise the gateway says why not.
my sub prepare_waking ($scfg, $disk, %texts) {
    my ($host, $mention) = (PVE::INotify::nodename(), mention_of($disk));
    # Proxmox does not say which guest it starts, and another one would get the same token.
    my @guests = sort grep { $texts{$_} =~ $mention } keys(%texts);
    die "$disk belongs to a hibernated VM, so it is given out only on that VM's host, and while no other guest "
        . "names it; see @guests\n"
        if @guests > 1 || index($guests[0], "$HOSTS/$host/") != 0;

    my $old = first { $_->{role} eq 'writer' } settled_tokens($scfg, $disk);
    my $fits = $old && $old->{idle} && $old->{ran_guest};
    # A backup's hypervisor, which writes nothing, would otherwise make the token look sound again.
    end_tokens($scfg, $disk, $old) if $old && !$fits && $old->{may_have_written};
    my @tokens = tokens($scfg, $disk);
    if (@tokens != 1 || !is_here($tokens[0])) {
        # The standby takes over when the old token ends, so the disk is never free.
        $old = first { $_->{role} eq 'writer' } @tokens;
        paddock($scfg, token_command(), $old ? ('--standby', "--from=$old->{host}" =~ /(.+)/) : (), $disk);
        end_tokens($scfg, $disk, grep { !is_here($_) } @tokens);
    }
    # By itself the gateway would not let a guest in once an earlier one has woken and written.
    admit_loaded_guest($scfg, $disk) if $fits;
    my ($since) = map { ($_->{since} // '') =~ /(\d+)/ } grep { is_here($_) } tokens($scfg, $disk);
    mkdir($WAKING);
    unlink("$WAKING/$disk");
    symlink($since, "$WAKING/$disk") or die "cannot make $WAKING/$disk: $!\n" if defined($since);
}

# Proxmox forgets a VM's saved memory only once the guest runs. If the start fails then, the memory is left, and is outdated.
my sub end_waking ($scfg, $disk) {
    my $since = readlink("$WAKING/$disk") // return;
    my @tokens = grep { is_here($_) } settled_tokens($scfg, $disk);
    return if any { !$_->{idle} } @tokens;
    end_tokens($scfg, $disk, grep { $_->{since} != $since && $_->{may_have_written} } @tokens);
    unlink("$WAKING/$disk");
}

# If the disk's guest comes from another host, this one becomes its standby, which takes the disk with its first write.
# After a host's death, its VM must get all its disks at once, as their only client.
sub activate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my ($disk, $host) = (export_of($storeid, $volname, $snapshot), PVE::INotify::nodename());
    trust_for($scfg, disk($storeid, $volname));
    return 1 if $disk =~ /@/;
    if (-b "$MAPPED/$disk") {
        return 1 if any { is_here($_) && $_->{token} } paddock($scfg, qw(attachment list), $disk)->@*;
        # The kernel keeps a device whose token has ended.
        $class->unmap_volume($storeid, $scfg, $volname);
    }
    if (is_always_mapped($disk)) {
        end_old_migration($scfg, $disk);
        return $class->map_volume($storeid, $scfg, $volname);
    }
    my %texts = configurations('*');
    if (is_hibernated($disk, %texts)) {
        prepare_waking($scfg, $disk, %texts);
        return 1;
    }
    # A migrating VM may have left a token here before, and a starting VM one elsewhere.
    my $migrates = !!$ENV{PVE_MIGRATED_FROM};
    my $end_leftovers = sub { end_tokens($scfg, $disk, grep { is_here($_) == $migrates } tokens($scfg, $disk)) };
    $end_leftovers->();
    end_old_migration($scfg, $disk);
    refuse_second_guest($scfg, $disk);
    $end_leftovers->();
    my $writer = first { $_->{role} eq 'writer' } paddock($scfg, qw(attachment list), $disk)->@*;
    if ($writer && !is_here($writer) && ($writer->{token} || may_run_on($scfg, $disk, $writer->{host}))) {
        my $is_mapped = $writer->{token} && !is_ours($writer);
        paddock_from_source($scfg, $disk, $is_mapped ? (qw(disk migrate --to), $host) : (token_command(), '--standby'));
        return 1;
    }
    if ($writer && is_here($writer) && $writer->{token} && !is_ours($writer)) {
        # The disk was mapped when this host went down.
        $class->unmap_volume($storeid, $scfg, $volname);
    } elsif ($writer && is_here($writer) && ($writer->{token} ? !$writer->{idle} : $writer->{gateway_away})) {
        return 1;
    }
    # A VM that was started without a token keeps its disk.
    return 1 if !is_saved_memory($disk) && !paddock_unless(qr/^in_use$/, $scfg, token_command(), $disk);
    # Proxmox may be about to load a snapshot's memory, with which it has rolled the disks back, or to plug the disk into
    # a VM that has migrated. Or it has just allocated the volume, to copy a migrating VM's disk into it.
    admit_loaded_guest($scfg, $disk) if !$migrates || paddock($scfg, qw(disk info), $disk)->{unwritten};
    return 1;
}

# The end of the source's token completes a migration, and that of the destination's cancels it.
sub deactivate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my ($disk, $host) = (export_of($storeid, $volname, $snapshot), PVE::INotify::nodename());
    $class->unmap_volume($storeid, $scfg, $volname, $snapshot);
    return 1 if $disk =~ /@/;
    if (is_hibernated($disk, configurations('*'))) {
        end_waking($scfg, $disk);
        return 1;
    }
    unlink("$WAKING/$disk");
    release($scfg, $disk);
    # A mapped volume's migration may have no token yet.
    return 1 if ((paddock_unless_gone($scfg, qw(disk info), $disk) // {})->{migrating_to} // '') ne $host;
    return 1 if has_standby($scfg, $disk);
    paddock($scfg, qw(disk migrate --cancel), $disk);
    return 1;
}

sub map_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my $export = export_of($storeid, $volname, $snapshot);
    refuse_second_guest($scfg, $export);
    release($scfg, $export) if $export !~ /@/ && !is_hibernated($export, configurations('*'));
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
    # `disk export` takes no token.
    release($scfg, $disk->{name} =~ /(.+)/) if !$snapshot && !is_hibernated($disk->{name}, configurations('*'));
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
    stream($scfg, $input, \*STDERR, @words, in_pool($scfg), '-', disk($storeid, $volname));
    $class->volume_snapshot($scfg, $storeid, $volname, $BASE) if $volname =~ /^base-/;
    return "$storeid:$volname";
}

1;
