// Executes the requests of a history on a real Client, and records them.
#pragma once

#include <functional>

#include "client/client.h"
#include "history/history.h"
#include "runtime/synchronization.h"

namespace hlfs::history {

// The operations of the clients of one thread.
class Recorder {
 public:
  // The times are those of the wall clock of `clock`. `on_record` sees each operation before it is sent, and again
  // with its outcome.
  explicit Recorder(Runtime& clock, std::function<void(const Operation&)> on_record = {})
      : clock_(clock), on_record_(std::move(on_record)) {}

  // Returns the operation's index in the history.
  size_t record_invocation(Operation operation);
  void record_outcome(size_t index, Outcome outcome);
  const History& get_history() const { return history_; }
  // Returns the present time, and assigns the following ones to no operation, for add_simultaneous_reads().
  int64_t reserve_instant();
  // Adds finished reads that must all describe the state at `instant`.
  void add_simultaneous_reads(int64_t instant, const History& reads);

 private:
  int64_t get_next_time();

  Runtime& clock_;
  std::function<void(const Operation&)> on_record_;
  History history_;
  int64_t last_time_ = 0;
};

// Operations may run concurrently. Destroying the task of one leaves its outcome unknown.
class RecordingClient {
 public:
  RecordingClient(Client& client, Recorder& recorder)
      : client_(client), recorder_(recorder), client_id_(client.get_runtime().generate_random() >> 32) {}

  // A read opens the file first. A write opens it, and closes it afterwards.
  Task<Result<Outcome>> execute(Operation operation);
  Runtime& get_runtime() { return client_.get_runtime(); }

 private:
  Task<Result<Outcome>> send_request(const Operation& operation);
  Task<Result<Outcome>> list_directory(FileId directory_id);
  Task<Result<Outcome>> access_content(const Operation& operation);
  Task<Result<Outcome>> access_xattr(const Operation& operation);

  Client& client_;
  Recorder& recorder_;
  uint64_t client_id_;
  // A Client shows its buffered writes to its own reads before they are durable, which a history cannot describe. So
  // reads and writes run one at a time, and attributes that overlap a write are recorded without size and times.
  Semaphore content_mutex_{1};
  uint64_t write_transition_count_ = 0;  // Odd during a write.
};

}  // namespace hlfs::history
