# Long names of one file collided in /lost+found
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `fsck --repair-names` moved only one of a file's names of 241 bytes or more to `/lost+found`, and failed with the violations
  of the others, also when repeated.
- **Cause:** `move_to_lost_found` truncates `DIRECTORY_ID-FILE_ID-NAME` to 255 bytes, so hard links in one directory that differ only at
  the end got the same name. A name from an earlier repair had the same effect.
- **Fix:** if the name is taken, a counter follows `FILE_ID`, where no truncation removes it.
- **Test:** `NameRepairTest.TruncatedNamesInLostFoundAreDistinct`.
- **Cost:** one lookup for each name that moves to `/lost+found`, and one more for each collision.
