#pragma once

#include <cstddef>

#include "common/time.h"

namespace hlfs {

// The limits of one endpoint for all its peers together. journal/flow-control.md explains the values.
struct FlowOptions {
  // Payload bytes of the admitted transfers, for each traffic class and direction.
  size_t transfer_budget_bytes = 96 << 20;
  // The budget for clients' uploads shrinks to this while their handlers are slow.
  size_t minimum_upload_budget_bytes = 16 << 20;
  // Additional bytes for the transfers of slow peers, which no longer count against the budget.
  size_t overdue_transfer_bytes = 256 << 20;
  size_t metadata_slot_count = 1024;
  // The event loop polls its sockets after this many metadata requests have started.
  size_t metadata_batch_count = 256;
  // The memory of all waiting requests. Further ones get kOverloaded.
  size_t maximum_waiting_bytes = 128 << 20;
  // The unsent replies that no budget covers. Beyond this, a connection with a backlog of them gets kOverloaded for its
  // metadata requests. Beyond twice this, a client's is closed at its next reply.
  size_t maximum_reply_backlog_bytes = 128 << 20;
};

// Flow control counts ticks instead of reading the clock, so that a pause of this process makes no peer look slow.
inline constexpr Duration kFlowTickInterval = 250ms;
// While requests wait in a queue that advances, their caller learns so within two ticks, and then at this interval.
inline constexpr Duration kQueueNoticeInterval = 3s;
// A call that advances records progress at least this often.
inline constexpr Duration kProgressTimeout = kQueueNoticeInterval + 2 * kFlowTickInterval;

}  // namespace hlfs
