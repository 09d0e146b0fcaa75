#include "production/poller.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace hlfs {
namespace {

using boost::asio::posix::stream_descriptor;

struct Registration : std::enable_shared_from_this<Registration> {
  struct Direction {
    stream_descriptor::wait_type wait_type;
    Callback callback;
    bool is_reported = false;
    bool is_waiting = false;
  };

  Registration(boost::asio::io_context& context, int descriptor) : stream(context, descriptor) {}

  void start_waiting(Direction& direction) {
    if (!direction.is_reported || std::exchange(direction.is_waiting, true)) return;
    stream.async_wait(direction.wait_type, [self = shared_from_this(), &direction](boost::system::error_code) {
      direction.is_waiting = false;
      if (direction.is_reported) direction.callback();
      run_ready_coroutines();
      self->start_waiting(direction);
    });
  }

  stream_descriptor stream;
  Direction read{stream_descriptor::wait_read};
  Direction write{stream_descriptor::wait_write};
};

class AsioWatch final : public DescriptorWatch {
 public:
  explicit AsioWatch(std::shared_ptr<Registration> registration) : registration_(std::move(registration)) {
    set_interest(true, false);
  }
  ~AsioWatch() override {
    set_interest(false, false);
    registration_->stream.release();
  }

  void set_interest(bool is_readable_reported, bool is_writable_reported) override {
    registration_->read.is_reported = is_readable_reported;
    registration_->write.is_reported = is_writable_reported;
    registration_->start_waiting(registration_->read);
    registration_->start_waiting(registration_->write);
  }

 private:
  std::shared_ptr<Registration> registration_;
};

}  // namespace

struct Poller::State {
  boost::asio::io_context context{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{context.get_executor()};
};

Poller::Poller() : state_(std::make_unique<State>()) {}
Poller::~Poller() = default;

std::unique_ptr<DescriptorWatch> Poller::watch_descriptor(int descriptor, Callback on_readable, Callback on_writable) {
  auto registration = std::make_shared<Registration>(state_->context, descriptor);
  registration->read.callback = std::move(on_readable);
  registration->write.callback = std::move(on_writable);
  return std::make_unique<AsioWatch>(std::move(registration));
}

void Poller::dispatch_events(Duration timeout) {
  constexpr int kMaximumEventCount = 256;
  if (timeout > 0s) state_->context.run_one_for(timeout);
  for (int count = 0; count < kMaximumEventCount && state_->context.poll_one() > 0;) ++count;
}

}  // namespace hlfs
