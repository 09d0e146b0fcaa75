# A cluster from the manual alone

**Problem.** The manual was rearranged by reader, and nobody had followed it since. A model that had written none of hlfs, and had read no source, did so.

**Method.** The package of `make package` was installed with `apt-get` over private overlays of `/usr`, `/etc` and `/var/lib`. Six addresses on a private
loopback device stood for six machines. Each server had a tmpfs as its disk, and ran the unit's `ExecStart` line as the user `hlfs`.

| Page | Steps | Result |
|---|---|---|
| README | `make demo` in a fresh clone | 44,437 operations, no error and no wrong answer; 61 s with a warm compiler cache |
| getting-started | All | As described |
| deploy | Three servers, `mount -t hlfs`, 802 files, most with a second name | As described, except for the port below |
| grow-and-shrink | `plan`, a join of three servers, and the removal of a dead one | As described |
| restart | `ok-to-stop`, maintenance and SIGTERM | As described |
| lost-servers | One, and then two data directories emptied after SIGKILL | No command was needed |
| backup-and-restore | All servers restored, beside a running mount | `RESTORE_REQUIRED`, then `EIO` on the old mount, as described |

After the growth and after each repair, the linked tree was equal to its source, and fsck found no violation.

| Fault of the manual | Fix |
|---|---|
| Two steps of backup-and-restore ran `hlfs status --wait`, which is a usage error without a number | They pass 600 |
| The list of deploy had a server on port 7461, but the steps made it listen on 7460. Monitoring uses 7461 for metrics | The example has the default port, and the text names the `listen` setting |
| The same list gave one of three servers a weight of 16,000, whatever the disks of the others | The weight is a remark |
| grow-and-shrink did not say how to start a new server, or which format its list has | It links those steps |
| It promised that no replica moves, while `plan` counted 50: a growth from three servers adds two voters to each shard | It says so |

**Not checked.** systemd did not run, so its sandbox and `LoadCredential` were only checked by `systemd-analyze verify`. Nor were blob directories or separate machines used.
