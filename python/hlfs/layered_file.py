"""A buffered or compressed stream whose flush() and close() reach the file below it."""

from __future__ import annotations

import errno
import io
from typing import Any


def _delegate_method(name: str) -> Any:
    def call_stream(self: LayeredFile, *arguments: Any, **options: Any) -> Any:
        return self._call_method(getattr(self._stream, name), *arguments, **options)

    return call_stream


class LayeredFile(io.BufferedIOBase):
    """Not a subclass of io.BufferedReader or io.BufferedWriter, because numpy expects a descriptor from those."""

    def __init__(self, stream: Any, raw: Any) -> None:
        """`stream` reads from or writes to `raw`."""
        self._stream = stream
        self.raw: Any = raw
        # The first error after which the file may lack written data.
        self.transfer_error: OSError | None = None

    def _call_method(self, method: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return method(*arguments, **options)
        except OSError as error:
            if error.errno not in (None, errno.EINVAL, errno.ENXIO):
                # A copy, because the traceback refers to this file.
                self.transfer_error = self.transfer_error or OSError(error.errno, error.strerror, self.name)
            raise

    read, read1, readinto, readinto1 = map(_delegate_method, ("read", "read1", "readinto", "readinto1"))
    readline, peek, write, truncate = map(_delegate_method, ("readline", "peek", "write", "truncate"))
    seek, tell = map(_delegate_method, ("seek", "tell"))
    readable, writable, seekable = map(_delegate_method, ("readable", "writable", "seekable"))

    @property
    def name(self) -> Any:
        return self.raw.name

    @property
    def mode(self) -> str:
        return self.raw.mode

    @property
    def closed(self) -> bool:
        return self._stream.closed

    def detach(self) -> Any:
        self._stream.detach()
        return self.raw

    def flush(self) -> None:
        self._call_method(self._stream.flush)
        self._call_method(self.raw.flush)

    def close(self) -> None:
        if self.closed:
            return
        try:
            self._call_method(self._stream.close)
        finally:
            self._call_method(self.raw.close)


def add_text_layer(file: Any, **options: Any) -> io.TextIOWrapper:
    """Without write_through, the layer would drop its pending text when a signal handler raises in `file.write`."""
    return io.TextIOWrapper(file, write_through=True, **options)
