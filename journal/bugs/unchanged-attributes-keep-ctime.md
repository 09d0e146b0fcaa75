# A `chmod` or `chown` that changes nothing leaves `ctime`
Status: fixed

The documents admitted this. To save `tar` and `cp -p` a log write, the mount skipped such a call within 10 ms of another change.

**Fix.** That shortcut is deleted. **Test.** `test_change_to_the_same_values_advances_the_change_time`.

**Cost.** Up to two more log writes for each extracted file (not measured).
