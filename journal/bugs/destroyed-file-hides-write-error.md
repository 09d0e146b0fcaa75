# Destroying a file without `close` hid the loss of its writes

Status: fixed

- **Found by** a model that compared the documented limits with the promises.
- **Symptom.** A C++ program destroyed a file with buffered writes. They failed, and nothing reported that.
- **Cause.** A destructor cannot return an error, and the error went with the file's state.
- **Fix.** The client logs a write error that no call has received. Only `flush` and `close` confirm a write, as before.
- **Test.** `LongOutageTest.WriteErrorOfAFileDestroyedWithoutCloseIsLogged`.
- **Cost.** None.
