# A copy over a slow link failed on an idle cluster

Status: fixed

- **Found by** two tester models.
- **Symptom.** `hlfs put` of 64 MiB at 10 Mbit/s failed after 300 s and 348 MiB sent. So did `put -r` of 100 files at 32 Mbit/s.
- **Cause.** A request was sent again after 10 s, although its first copy was still queued on a working connection.
- **Fix.** Timeouts count from a transfer's last progress; see [flow-control.md](../flow-control.md). The first case now takes 56 s
  and sends 67 MiB. The second succeeds, but one run through a proxy sent 492 MiB for 300 MiB of files.
  The excess is no timeout. The new directory widens after 32 entries, and the 64 uploads in progress are redirected once
  (`race.stale_layout_refused` was 64). So 900 MiB took 1,094 MiB; the bound is `-j` files of up to 4 MiB for each widening.
- **Test.** `SlowLinkTest`.
- **Cost.** See flow-control.md.
