# `link` gets ENOENT for a file that has a name
Status: fixed

Found by a model that read `vfs_link`. One mount replaced or unlinked a file's only name while another one linked the file. The link of a descriptor then failed
in 40 of 100 attempts after a rename, and in 31 of 100 after an unlink on a mount that was not root's. The link of the new name failed once.

**Cause.** The kernel decrements its stored count to 0, and `vfs_link` then fails without a request. Only `unlink` corrected the count, and only root could reach the inode.
The mount also assumed that the kernel had stored a raised count, although the kernel discards the reply to a lookup that another reply has overtaken.

**Fix.** A rename reads the replaced file's count and corrects the kernel's. So does the first removal after a lookup has raised the count.
A mount that is not root's finds the inode through a descriptor in `/proc` or [through the removed name](user-mount-keeps-link-count-zero.md).

**Tests.** In `test_mount_name_limits.py`: `test_link_after_a_removal_that_races_with_a_remote_link` and `test_user_links_a_descriptor_after_an_unlink_that_races_with_a_remote_link`.
`HardLinkRaceTest.RenameCorrectsTheCountOfTheReplacedFileIfAnotherClientAddedAName` and `UnlinkCorrectsACountThatAConcurrentLookupHasRaised` force the timing.

**Cost.** One round trip for a rename that replaces a file's last name, and two for the first removal after a remote link of a cached file. The time was not measured.
