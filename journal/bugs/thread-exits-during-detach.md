# A mount crashes while the servers are down
Status: fixed

- **Found by:** [the power losses at full size](../faults-at-full-size.md), in one of 80 mounts. 0.3.0 has it too.
- **Symptom:** 10 s after all 160 servers had lost power, the mount died with `SIGSEGV` in `pthread_detach`. Its calls failed with `ECONNABORTED` and `ENOTCONN`,
  and it could not store its buffered writes. Servers, commands and programs with the library run the same code.
- **Cause:** Each lookup of a host name, and each reread of the configuration file, has a thread that was detached after its start. glibc 2.36 marks the thread
  as detached, and then reads its descriptor again. If the caller is preempted in between, the thread exits and frees its stack, which contains the descriptor.
  That stack is unmapped once further ones have filled glibc's cache. In an outage, each repeated connection to each server starts a lookup.
- **Fix:** The thread of `start_detached_thread` waits until `pthread_detach` has returned.
- **Cost:** One more acquisition of a mutex for each such thread. Not measured.
- **Test:** `test_server_discovery.py::test_no_thread_exits_during_its_detachment_in_an_outage`. No mount crashed in a second run at full size.
- **Reproduction:** `hlfs status` with 160 names of servers that are down, and a preloaded library that single-steps `pthread_detach` and sleeps for 100 ms at the
  second read in every 16th call. It crashed at the same instruction in 10 of 10 runs, also in 0.3.0, and in none of 10 with the fix.
- **Failed attempts:** Without that delay, none of 304 runs crashed. Nor did any with one name, or with the delay in every call.
