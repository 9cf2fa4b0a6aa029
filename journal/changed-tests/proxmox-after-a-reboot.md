# Changed test: a Proxmox volume that was mapped when its host went down

`integrations/proxmox/tests/devices.t` demanded that such a volume has no attachment once it is activated again. But since fcca82e3 an activation issues the VM's token, and the test had not run since.

It now demands that the VM's token is the only attachment left, and is not connected. So the mapping's token must still have gone. It then deactivates the volume, and demands no attachment at all, as before.

[A second reader](review-after-72b8e10f.md) found it as strict.
