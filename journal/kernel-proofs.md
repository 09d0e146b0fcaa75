# A second check of the kernel proofs

A model that wrote none of the arguments tried to refute those of the mount's 22 known issues of rank 2. It read the named functions in
Linux 6.1.197 and 6.12.124; each is in both versions unless a cell says otherwise. It did not read Linux 7.3, the kernel's headers or the
security modules, so no claim about those is confirmed. A confirmation covers the FUSE protocol, not fanotify, BPF or a changed kernel.

"Observed" means one run and one control against a minimal FUSE server on Linux 7.3. No fix below was built into the mount or measured, unless its verdict says so.

Several arguments overlook one request. With `default_permissions` and no attribute timeout, `may_lookup` sends a `GETATTR` of the directory
before each name, and before that directory is locked. The mount can delay it, and it proves that the call had begun.

| Bug | Claim | Read | Verdict |
|---|---|---|---|
| [directory-lock-is-local](bugs/directory-lock-is-local.md) | The lock of a directory causes no request | `fs/fuse/dir.c`: `fuse_dir_operations`; `fs/locks.c`: `flock`, `vfs_lock_file` | **Confirmed by a second model** |
| [getcwd-on-a-late-mount](bugs/getcwd-on-a-late-mount.md) | `getcwd` can be neither delayed nor refused | `fs/d_path.c`: `getcwd` | **Confirmed by a second model** for a paused mount. One that runs but is cut off could unhash its entries, which turns the former path into `ENOENT`, also for directories that have not moved |
| [new-owner-refused-on-descriptor](bugs/new-owner-refused-on-descriptor.md) | The owner's check precedes every request, and no notification stores an owner | `fs/open.c`: `chmod_common`; `fs/attr.c`: `may_setattr`, `setattr_prepare`; `fs/fuse/dir.c`: `fuse_do_setattr`; `fs/fuse/dev.c`: `fuse_notify` | **Confirmed by a second model** for a paused mount with `default_permissions`. `futimens` without explicit times is an exception: it refreshes the attributes. The cases of a create and of a preceding write are **fixed**. That the home misses a running mount after a failover, a move or two later accesses is a cost decision, without a proof |
| [unreadable-append](bugs/unreadable-append.md) | `RWF_APPEND` sends the request of a `pwrite` | `fs/fuse/file.c`: `fuse_write_flags`, `fuse_cache_write_iter`, `fuse_direct_write_iter`; `fs/read_write.c`: `generic_write_checks_count` | **Confirmed by a second model** for the overwrite. The interleaving has no proof, and its fix, to hold every part until the inode's lock is free, was not tried |
| [direct-read-into-mapping-is-lost](bugs/direct-read-into-mapping-is-lost.md) | Another mount's change must drop the pinned page, because a store notification would overwrite mapped stores | `mm/truncate.c`: `invalidate_complete_folio2`; `fs/fuse/dev.c`: `fuse_notify_store`, `fuse_copy_page`, `fuse_retrieve` | **Refuted, and fixed in part.** The mount now drops only the pages that another mount has changed, if a traceable direct reader maps the file. For those pages, `FUSE_NOTIFY_STORE` replaces only the given bytes and keeps the page. Observed: the direct read, a mapped store and the foreign byte all survived in one page. That was built too, and undone: loads were torn, and concurrent writes left the mapping outdated. Collecting stores still drops their page |
| [link-of-replaced-name-gets-enoent](bugs/link-of-replaced-name-gets-enoent.md) | Without thread ids, keeping the link count above 0 loses `IN_DELETE_SELF` | `fs/namei.c`: `do_linkat`, `vfs_link`; `fs/dcache.c`: `d_delete`, `dentry_unlink_inode`; `fs/fuse/dir.c`: `fuse_reverse_inval_entry` | **Refuted.** The count is checked without a request, but the event can be delivered later. Fix: keep the count, then resolve the node under a temporary name and send `FUSE_NOTIFY_DELETE` for it. Observed: no event at the unlink, and one after the notification. The delay needs a timeout, so a link that stalls for longer still fails. That was not built. The failures of readable calls had another cause, which is **fixed** |
| [open-file-shown-as-deleted](bugs/open-file-shown-as-deleted.md) | The first cause sends no request, and each reply that avoids the second is wrong | `fs/namei.c`: `may_lookup`, `lookup_fast`, `lookup_open`; `fs/fuse/dir.c`: `fuse_permission`, `fuse_dentry_revalidate`, `fuse_lookup`, `fuse_atomic_open`, `fuse_create_open` | **Refuted** for callers with a thread id. Creation: give only the creator's negative entry a timeout, which the reply to `CREATE` replaces. Observed: the path was right, and "(deleted)" without the timeout. Other threads' `GETATTR` of the directory must wait meanwhile, or they could miss another mount's file, and a failed `CREATE` must expire the entry. Rename of a file: the former node is a right answer for a thread whose `GETATTR` was answered before the rename was sent, and later ones can wait for the rename's end. **Built** for calls with readable paths, by delaying that `GETATTR` alone: no wrong path in 2,400 rounds. **Undone,** because creates through a symlink then stalled their directory for 1 s |
| [unknown-reader-gets-zeros](bugs/unknown-reader-gets-zeros.md) | Only `direct_io` remains, because nothing replaces the padding before the size rises | `mm/filemap.c`: `filemap_read`, `filemap_splice_read` (6.12); `fs/fuse/dev.c`: `fuse_notify_store`; `fs/fuse/file.c`: `fuse_fill_write_pages`, `fuse_perform_write` | **Holds only in part:** it is true of notifications. A `write` copies into the cached page first, and raises the size after its reply. So a thread of the mount could write the new bytes of the last page, in place of dropping it, and the mount would only acknowledge that request. That needs a writable descriptor, whose open [has broken a lease](bugs/direct-read-into-mapping-is-lost.md), and misses a page that was dropped earlier |
| [mount-write-is-divided](bugs/mount-write-is-divided.md) | A killed write must leave a prefix, because the position ends after the acknowledged parts | `fs/fuse/file.c`: `fuse_fill_write_pages`, `fuse_perform_write`; `fs/fuse/dev.c`: `request_wait_answer` (6.1) | **Holds only in part:** for a position that a surviving process writes at. **Fixed** for most readable calls of `pwrite`: the mount copies the whole call at its first part, and stores all of it after a kill. The same was built for `write` and for appends, and undone: it left bytes beyond a shared position, and gave another appender a wrong position. Unreadable calls have no proof |
| [mount-read-mixes-writes](bugs/mount-read-mixes-writes.md) | A cached read sends no request, so its `READ` equals that of a later call | `fs/fuse/file.c`: `fuse_cache_read_iter`, `fuse_fill_write_pages`; `mm/filemap.c`: `filemap_read` | **Holds only in part:** without `FUSE_AUTO_INVAL_DATA`, which the mount turns off. With it and no attribute timeout, each read begins with a `GETATTR` (observed: 5 for 5 cached reads, and otherwise none). For another mount's write, the mount could then keep one version until the running reads of known threads have ended, and delay new ones. That costs a request per read. A local write does become visible page by page |
| [unlocked-append-position](bugs/unlocked-append-position.md) | Two kernels choose the same position before any request | `fs/read_write.c`: `generic_write_checks_count`; `fs/fuse/file.c`: `fuse_cache_write_iter`, `fuse_direct_write_iter`, `fuse_send_write_pages`, `fuse_perform_write`, `fuse_direct_io` (6.1) | **Confirmed by a second model** for concurrent appends, unless the mounts take turns holding the inode's lock, which would stall every write. **Fixed** for appends that an `fsync` or `close` separates, which now raises the other appenders' sizes. Sequential appends without one have no proof: each `write` would have to commit and recall, which was not built |
| [syncfs-skips-buffered-writes](bugs/syncfs-skips-buffered-writes.md) | The mount can neither wait nor refuse | `fs/sync.c`: `syncfs`, `sync_filesystem`; `fs/fuse/inode.c`: `fuse_sync_fs`, `fuse_get_cache_mask`; `fs/fuse/file.c`: `fuse_write_inode`, `fuse_writepage_end`; each use of `sync_fs` in `fs/fuse` | **Holds only in part:** confirmed that only virtiofs gets `SYNCFS`. Two gaps were observed, and neither is a usable fix. With `FUSE_WRITEBACK_CACHE`, `syncfs` sends a `SETATTR` for a written file, but that mode [ignores the servers' sizes](kernel-file-size.md). After a failed writeback of any file, `syncfs` returns `EIO`, but the mount cannot withdraw that error after its commit, and `sync` reports none |
| [io-uring-position-after-append](bugs/io-uring-position-after-append.md) | With `direct_io`, no reply advances the position | `fs/fuse/file.c`: `fuse_direct_write_iter`, `fuse_direct_IO`, `fuse_cache_write_iter`; `mm/filemap.c`: `generic_file_direct_write`; `io_uring/rw.c`: `kiocb_done` | **Holds only in part:** the cause is confirmed, but an open with `O_DIRECT` needs no `direct_io`. Without it, `generic_file_direct_write` advances the position and does not divide at pages. Fix: omit `direct_io` for those opens. The other opens have only a failed attempt, which preceded the holding of divided appends. That was built, and undone because appends tore |
| [append-read-at-assumed-offset](bugs/append-read-at-assumed-offset.md) | The mount learns of neither the append nor the read in time | `fs/fuse/file.c`: `fuse_cache_write_iter`, `fuse_fill_write_pages`, `fuse_cache_read_iter`, `fuse_file_llseek`, `fuse_splice_read` (6.12); `fs/inode.c`: `dentry_needs_remove_privs` | **Holds only in part:** confirmed that a splice of cached pages sends nothing on 6.12, and that the two `GETATTR`s are equal. But without `FUSE_HANDLE_KILLPRIV_V2` a `GETXATTR` precedes the copy of each cached write (observed). The offset is fixed by then, and no complete fix was found. The timeout for untraceable readers was not tried |
| [getcwd-in-a-second-node](bugs/getcwd-in-a-second-node.md) | A move between parents can fail with `ESTALE`, and two nodes cannot be merged | `fs/dcache.c`: `d_splice_alias`, `__d_unalias`; `fs/namei.c`: `filename_lookup`, `filename_create`; `fs/d_path.c`: `getcwd` | **Holds only in part:** both facts are confirmed, but the attempt returned the held node at every repetition. `filename_lookup` repeats after `ESTALE`, so the mount could return the held node first, and a second node only to the repetition. The bug would then need a concurrent rename or a locked former parent. The last component of `mkdir` or of a link's target is not repeated, and must be exempt. **Built:** 30 of 30 directories were right instead of none, and 1 of 30 beside continuous renames, without an `ESTALE`. **Undone,** because it detached submounts |
| [getcwd-after-repeated-rename](bugs/getcwd-after-repeated-rename.md) | The tree cannot be repaired while the rename holds its mutex | `fs/namei.c`: `do_renameat2`, `may_lookup`; `fs/dcache.c`: `__d_unalias`; `fs/fuse/dir.c`: `fuse_dentry_revalidate` | **Holds only in part:** confirmed once the repetition holds the mutex with an outdated tree. But the kernel releases the mutex between the two attempts and resolves both parents again, so a repair can run during that `GETATTR`. The test prevents repairs by hiding the mount point, which is a limit of the mount's access to itself and has no proof |
| [unreadable-rename-sees-both-names](bugs/unreadable-rename-sees-both-names.md) | The lookups equal those of two `stat` calls, for which `ENOENT` would be wrong | `fs/namei.c`: `do_renameat2`, `filename_create`, `may_lookup`; `fs/fuse/dir.c`: `fuse_permission` | **Holds only in part:** the requests are equal, but `ENOENT` is right for a `stat` that began while the target was absent. The mount could delay later `GETATTR`s of the target's directory, and answer the earlier callers as of the source's lookup. That needs the target's state at that time, and a timeout, since not every `GETATTR` is followed by a lookup |
| [read-only-mapping-is-outdated](bugs/read-only-mapping-is-outdated.md) | No request distinguishes a mapping from another reader | `fs/fuse/file.c`: `fuse_file_mmap` | **No proof, only two attempts.** `mmap` does send no request. A delegation for each reader gave right answers and was rejected for its cost. A prototype that recalls the readers that a `chown` reaches was right for one reader, but left 60 of 80 loads of four new readers outdated. A version without its round trip for unshared files was not built |
| [mapped-writes-visible-late](bugs/mapped-writes-visible-late.md) | An exit waits for no request, so nothing can be refused | `fs/fuse/file.c`: `fuse_vma_close`, `fuse_page_mkwrite`, `fuse_writepages_send`, `fuse_file_release`, `fuse_file_put` | **Holds only in part:** confirmed that the exit waits for neither the writeback's reply nor `RELEASE`. The home could still refuse other mounts' opens while the delegation is unresolved. That was not tried; after a mount's death it would last until an operator ends it |
| [unlock-precedes-mapped-stores](bugs/unlock-precedes-mapped-stores.md) | None | `fs/fuse/dev.c`: `fuse_retrieve`; `fs/fuse/file.c`: `fuse_launder_folio` (6.12) | **No proof, only failed attempts.** The unlock is a request, so the mount can first collect the stores of its other files. A comparison of all files made a SQLite query 60 to 90 times slower, and an invalidation lost direct reads. Selecting the files by `/proc/PID/maps` gave right answers, and was undone: it lost direct reads too, and made an unlock beside a large mapping over 70 times slower |
| [later-write-is-visible-first](bugs/later-write-is-visible-first.md) | None | Nothing; library clients have it too | **No proof; fixed in part.** The client now commits the requests of a file in order. A write that is merged into an earlier one still overtakes others; forbidding that was built, and undone because interleaved streams became about 20 times slower. A mount's cached page is dropped only after the reply that reveals the later write; dropping the other pages before that reply was not tried |
| [link-after-denied-repetition-links-other-file](bugs/link-after-denied-repetition-links-other-file.md) | The kernel denies the repetition without a request | `fs/namei.c`: `do_linkat`, `vfs_link`; `fs/fuse/dir.c`: `fuse_permission` | **Refuted, and fixed.** No `LINK` arrives, but the denial follows from the mount's own reply to a `GETATTR`, at which the mount now marks its refusal. A killed repetition has no proof and no reproduction |
