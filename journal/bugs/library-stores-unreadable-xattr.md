# The library stored extended attributes that no mount can read
Status: fixed

A tester model saw that `setxattr` accepts a name without a namespace. Root's `rsync -X` of such a file then failed on a mount.
An access control list was accepted too, and never enforced.

**Cause.** Only the mount checked the namespace.

**Fix.** `Client::set_xattr` makes the same check. The library can still list, read and remove the attributes that 0.1.0 stored.

**Test.** `test_xattr_names.py`. **Cost.** A program that used such names must add `user.`.
