# A copy linked a new name to a file with other permissions, or to another file's copy

Status: fixed

- **Found by** a tester model, after the first fixes of the copies.
- **Symptom.** `sync` gave a file with mode 0700 a new name on its outdated copy with 0644. `put -r` linked a new name to a copy with the former
  group, and made one file of two that the source had separated.
- **Cause.** The fixes that keep existing links adopted a target by its content, mode and time alone, and any number of sources could adopt it.
- **Fix.** `sync` fails a new name whose file would be more accessible than the source. `put -r` and `get -r` also compare the group, and only one
  linked source adopts a target. The error of a part now also says to repeat that part.
- **Test.** `test_sync_comparison.py`: `test_recursive_copy_links_no_new_name_to_another_file`,
  `test_sync_gives_a_private_file_no_name_on_a_public_copy`.
