# A paused writer delays large reads of other files by up to 2 s

Status: open

- **Found by** a tester model, as a regression of [the confirmation of changes](delayed-request-follows-retry.md), which fixes a loss of data and therefore stays.
- **Symptom.** A writer pauses while its change awaits a confirmation, and about 24 or more reads of 4 MiB of that file arrive. Large reads of other files on that
  server then wait too. Likewise, a distant client that replaces files in a directory delays its listings, and through them [other writers](listing-delays-writers-too-long.md).
- **Cause.** A read waits for the reservation after its admission, so it holds its share of the server's budget.
- **Why it is open.** No fix was tried. Refusing such reads would starve them while the reservations of a distant writer overlap. Left to try: a read returns its budget while it waits.
- **Test.** `test_paused_writer.py`, an expected failure.
