# Operator input

## Numbers

CLI11 converts with base 0, so `hlfs server remove 010` removed server 8. One transformation now precedes every numeric option.
`getaddrinfo` has the same fault: `192.168.001.010` is host 8, and `10.1` is an address. Rewriting every IPv4 address to its
canonical form would break a server whose stored identity has `192.168.001.005`, so only the misread numbers are rewritten.

## Failure domains

`Rack1` and `rack1` were two domains. Lower-casing the input would not repair stored maps, and would change the names in
`hlfs status`. The map leader instead gives each domain the spelling of its first server, and replans if that changes anything.

## A disk that is not mounted

The data directory then looks like that of a replaced disk. Such a server took the root file system's capacity as its weight.

| Option | Result |
|---|---|
| Require a mount point, or a marker from a format command | Rejected: plain directories are valid, and an emptied disk rejoins without a command |
| Refuse a changed capacity, device or file system id | Rejected: a replacement differs in all three |
| Leave a marker below the mount point | Rejected: the server cannot write there while the disk is mounted |
| Record the directory's depth within its file system in the map | Chosen. Any disk at the mount point gives the same depth, and no disk gives a greater one, also through a bind mount |

A directory below the mount point can have an old identity, so the check runs on every map and not only at the join. A copy of the
disk is told from it by its stored map, which already has the record. A new server has no record: `/etc/fstab` is its evidence, and
so are the other servers. If every server of a new cluster lacks both its disk and an fstab line, nothing can tell.

## fsspec

The 137 tests of fsspec 2026.9's abstract suite passed while `pipe_file(mode="create")` overwrote files in a transaction. Comparing
calls with the local file system of fsspec 2022.11 and 2026.9 found that, and the missing `size`, `path`, `fs`, `islink`, `created`
and `chmod`, a wrong `lexists` for dangling symlinks, and failures of `blockcache`, of pickling and of `mv` with lists.
