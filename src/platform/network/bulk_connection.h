// A connection whose stream runs on an I/O thread. Internal to TlsNetwork.
#pragma once

#include <memory>

#include "network/tls_stream.h"

namespace hlfs {

// The connection is used from the thread of `loop`. `stream` must be detached; `start_stream` runs on the thread of
// `io_loop` and attaches it there.
std::unique_ptr<Connection> make_bulk_connection(EventLoop& loop, EventLoop& io_loop, std::shared_ptr<TlsStream> stream,
                                                 Callback start_stream);

}  // namespace hlfs
