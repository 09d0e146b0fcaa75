# Skewed loads

[figures-large-files.md](figures-large-files.md) has the figures. Other work shared the machine.

## Controls

Consecutive runs differed by more than the 20% that was to be measured: the median link took 2.3 ms in one run and 17 ms
in another. The `links` experiment therefore runs the file with a million links and its control at the same time. The
ratios are then stable, and the servers needed no change. An earlier pair of consecutive closed loops, with 100,000
links and a saturated shard, gave 1.15 for link and 1.41 for stat.

Three later runs at `3bc5f71`, on tmpfs and at a load average of 36-55, gave 0.84, 0.65 and 0.73 for link, and 1.00, 0.72 and
0.98 for stat. The experiment has not run on an idle machine.

Creates in one directory were still compared in consecutive runs, which gave ratios of 0.72, 0.67 and 3.29. CPU time is
less sensitive: a million creates cost the servers 217 s in one directory and 258 s in many, and one listing about 1 s.
With 100,000 entries the rates were 26,037 and 26,314 per second.

On an idle machine the ratios are 1.08, 1.03 and 1.19, and the servers needed no change. The experiment itself had a bias
against the large directory: it divided the creates by a duration that included the last listing, during which nothing is
created. One run showed 0.87 with it and 1.06 without. It now compares the counts of the same period.

## Moving a file with a million links

Growth does not move such a file, because its home almost always holds one of its names. The experiment drains the home.
Pointer repair took about 400 of the 457 s: it sent one request per name, 64 at a time, and waited for each batch.
Meanwhile lookups cost an additional hop. The names are now batched by holder: see
[rebalance-pacing.md](rebalance-pacing.md#a-million-links).

## Deleting a large directory

A listing is in hash order, and a shard holds runs of buckets, so all 1,024 concurrent unlinks of `rm -r` went to one shard
at a time. Taking entries from the shards in turn reduced the time for 40,000 names from 1.91, 1.90 and 2.14 s to 0.91,
0.81 and 1.00 s (alternating runs; the newer binary also had `-DNDEBUG`).
