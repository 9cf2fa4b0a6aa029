# Tests that were changed when Proxmox's VMs got tokens

The first are subtests of `integrations/proxmox/tests/vms.t`. [The bug's entry](../bugs/proxmox-woke-a-vm-on-a-changed-disk.md) has the reasons.

| Subtest | Change |
| --- | --- |
| `a hibernated VM wakes on another host, and only if Proxmox starts it`, and `a hibernated VM's disk admits nobody, and the VM does not wake once that has been taken from it` | Both were wrong: they deactivated the volume after the hibernation, which Proxmox does not. Their two successors omit that call, load a real saved guest, and add a second VM, a tool that uses the token, and refusals on both hosts. |
| `a VM that is restarted on another host alone has a disk that it only reads, and can grow it` | A VM now has a token, which no hold ends. So the test moves its configuration, as Proxmox does, and first checks that the start is refused without that. A second VM, without a token, keeps the checks of the hold. |
| Every subtest that reads a volume, or starts a VM | The helpers activate a volume before they take its path, and deactivate it after a start that fails, as Proxmox does. |

`a_storage_daemon_that_serves_no_guest_opens_a_plain_name` was an expected failure for `qm enroll-efi-keys`. That command now gets a token, so the test is `a_storage_daemon_that_serves_no_guest_opens_a_disk_only_with_a_token`.

## Review

By an independent reader, who ran nothing. They are as strict where data is at stake. A refused start must now say only that QEMU has ended, but the same start must succeed after `disk admit`, so no other cause passes.
Two checks have gone with the code that they tested: the plugin's own refusal, and the command that it named. The storage daemon's test checks no reason for its refusal either, and has the same kind of control.
