# Outside the mount's PID namespace, concurrent renames onto one name fail with ESTALE
Status: fixed

Found by a tester model, in 5 of 1,200 renames of hard links.

**Cause.** Callers without a thread id share their refusals, so another caller's first attempt took the one that was meant for the kernel's only repetition.

**Fix.** For such a caller, a replaced or unlinked file that has changed causes no refusal. The mount instead keeps the kernel's link count of the former file above 0.
Directories are still refused.

**Test.** `test_hard_links_are_renamed_onto_one_name`. No cost.
