#include "event_loop/poller.h"

#include <cerrno>
#include <span>
#include <system_error>

#include "common/check.h"

namespace hlfs {

struct Poller::Registration {
  int descriptor;
  Callback on_readable;
  Callback on_writable;
  uint32_t event_mask = 0;

  void dispatch(uint32_t ready_events, uint32_t event, const Callback& callback) const {
    if ((event_mask & event) == 0 || (ready_events & (event | EPOLLERR | EPOLLHUP)) == 0) return;
    callback();
    run_ready_coroutines();
  }
};

class Poller::Watch final : public DescriptorWatch {
 public:
  Watch(Poller& poller, Registration registration)
      : poller_(poller), registration_(std::make_unique<Registration>(std::move(registration))) {
    set_interest(true, false);
  }
  ~Watch() override {
    set_interest(false, false);
    if (poller_.is_dispatching_) poller_.removed_registrations_.push_back(std::move(registration_));
  }

  void set_interest(bool is_readable_reported, bool is_writable_reported) override {
    const uint32_t mask =
        (is_readable_reported ? uint32_t{EPOLLIN} : 0) | (is_writable_reported ? uint32_t{EPOLLOUT} : 0);
    const uint32_t previous_mask = std::exchange(registration_->event_mask, mask);
    if (mask == previous_mask) return;
    // epoll reports a hangup even with an empty mask, so a descriptor without interest is removed.
    const int operation = previous_mask == 0 ? EPOLL_CTL_ADD : mask == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
    epoll_event event{.events = mask, .data = {.ptr = registration_.get()}};
    HLFS_CHECK(epoll_ctl(poller_.descriptor_.get_value(), operation, registration_->descriptor, &event) == 0,
               "descriptor={}, errno={}", registration_->descriptor, errno);
  }

 private:
  Poller& poller_;
  std::unique_ptr<Registration> registration_;
};

Poller::Poller() : descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!descriptor_.is_open()) throw std::system_error(errno, std::generic_category(), "epoll_create1");
}

Poller::~Poller() = default;

std::unique_ptr<DescriptorWatch> Poller::watch_descriptor(int descriptor, Callback on_readable, Callback on_writable) {
  return std::make_unique<Watch>(*this, Registration{descriptor, std::move(on_readable), std::move(on_writable)});
}

void Poller::wait_for_events(Duration timeout) {
  timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  while ((event_count_ = epoll_pwait2(descriptor_.get_value(), events_.data(), events_.size(), &interval, nullptr)) <
         0) {
    HLFS_CHECK(errno == EINTR, "epoll_pwait2 (Linux 5.11 or later): errno={}", errno);
    // A process that was stopped must read its sockets before its timers expire.
    interval = {};
  }
}

void Poller::dispatch_events() {
  is_dispatching_ = true;
  for (const epoll_event& event : std::span(events_.data(), std::exchange(event_count_, 0))) {
    const Registration& registration = *static_cast<const Registration*>(event.data.ptr);
    registration.dispatch(event.events, EPOLLIN, registration.on_readable);
    registration.dispatch(event.events, EPOLLOUT, registration.on_writable);
  }
  is_dispatching_ = false;
  removed_registrations_.clear();
}

}  // namespace hlfs
