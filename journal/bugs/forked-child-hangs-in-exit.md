# The forked child of a C++ program hangs in its exit

Status: fixed

**Found by** a tester model.

**Symptom.** A process with a `BlockingClient` forks. The child never uses it, returns from `main`, and does not exit.

**Cause.** From the code: `~ClientThread` and `~BlockingFile` wait for the event loop's thread, which the child lacks. Only the Python module has
`ProcessLocal`.

**Fix.** `ClientThread` keeps the fork generation. In a child, the destructors release the state without destroying it, and calls fail with
`kBadHandle`.

**Test.** `test_library_process.py::test_forked_child_destroys_the_client_of_its_parent`.
