# Power losses in a growth at full size

## Question

Written before the machines were started. Does every promise hold when 120 servers grow to 160 under load, and two servers lose power, then all, during the precopy and again while names move?
One machine cannot answer it: its servers share one page cache and one disk, and it cannot run 160 of them under load. In the earlier runs at this size only two servers failed, or the growth had ended before the first fault.

The first run found [a crash of a mount](bugs/thread-exits-during-detach.md). The second asks the same question of the build with its fix.
