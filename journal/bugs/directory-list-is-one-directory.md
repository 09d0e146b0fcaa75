# A list of directories became one directory

Status: fixed

- **Symptom.** With `blob_directory = /disk1, /disk2`, a pattern or single quotes, a healthy server stored nothing on those disks. The systemd unit ignored `data_directory`,
  and its `PrivateTmp` would delete a data directory under `/var/tmp`.
- **Cause.** Every text is a valid path, and the server creates its directories.
- **Fix.** A name that looks like such syntax, or a relative path in a file, is an error unless it exists. So a server that already has data there still starts. The unit's
  directory is only a default, and the temporary directories are read-only for it.
- **Rejected.** Expanding lists and patterns: a pattern would silently omit an unmounted disk. Letting `data_directory` win unconditionally: after an upgrade, a server whose
  setting had been ignored would start empty. It now refuses to start.
- **Tests.** `ConfigTest`, `test_directory_settings.py`. They run the unit's command line, but not systemd.
