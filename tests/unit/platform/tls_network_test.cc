#include "network/tls_network.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "common/event_counter.h"
#include "network/frame.h"
#include "network/tcp_socket.h"
#include "network/tls_session.h"
#include "support/assertions.h"
#include "support/echo_method.h"
#include "support/expected_events.h"
#include "support/recorded_connection.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kTestTimeout = 60s;
constexpr char kLoopback[] = "127.0.0.1:0";

Buffer generate_payload(size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::minstd_rand(size));
  return Buffer(std::move(bytes));
}

// Lists a directory of /proc whose names are numbers.
std::set<int> list_numbers(const char* path) {
  std::set<int> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(path))
    numbers.insert(std::stoi(entry.path().filename()));
  return numbers;
}

// A TCP connection whose bytes the test controls.
class RawSocket {
 public:
  explicit RawSocket(const Address& address) : socket_(resolve_address(address).and_then(start_connecting).value()) {}

  // Sends and receives what the socket permits now. Returns false once the peer has closed the connection.
  bool transfer_bytes() {
    const ssize_t sent_count = send(socket_.get_value(), output.data(), output.size(), MSG_NOSIGNAL);
    if (sent_count > 0) output.erase(0, sent_count);
    std::array<char, 4096> buffer{};
    const ssize_t received_count = recv(socket_.get_value(), buffer.data(), buffer.size(), 0);
    if (received_count > 0) input.append(buffer.data(), received_count);
    return received_count > 0 || (received_count < 0 && errno == EAGAIN);
  }

  std::string input;
  std::string output;

 private:
  FileDescriptor socket_;
};

class TlsNetworkTest : public testing::TestWithParam<Lane> {
 protected:
  bool wait_until(const std::function<bool()>& predicate) {
    const Instant deadline = loop_.get_time() + kTestTimeout;
    while (!predicate()) {
      if (loop_.get_time() > deadline) return false;
      loop_.run_task(sleep_for(loop_, 1ms));
    }
    return true;
  }

  Error connect_and_fail(const Credentials& credentials, const Address& address, TlsNetworkOptions options = {}) {
    TlsNetwork network(loop_, credentials, options);
    const RecordedConnection outgoing(network.connect(address, GetParam()));
    outgoing.connection->send({"must not arrive"});
    EXPECT_TRUE(wait_until([&] { return outgoing.close_cause.has_value(); }));
    EXPECT_FALSE(outgoing.is_established);
    for (const RecordedConnection& incoming : listener_.accepted) EXPECT_TRUE(incoming.bodies.empty());
    return outgoing.close_cause.value();
  }

  // Authenticates, sends `plaintext`, and returns why the server closed the connection.
  Error send_invalid_plaintext(std::string_view plaintext) {
    const TlsContext context(server_credentials_);
    TlsSession session(context, GetParam());
    RawSocket socket(address_);
    EXPECT_TRUE(wait_until([&] {
      socket.transfer_bytes();
      const std::string received = std::exchange(socket.input, {});
      std::string_view input = received;
      const bool is_authenticated = session.continue_handshake(input).value();
      if (is_authenticated) EXPECT_OK(session.encrypt(plaintext));
      socket.output += std::exchange(session.get_output(), {});
      return is_authenticated;
    }));
    EXPECT_TRUE(wait_until([&] { return !socket.transfer_bytes(); }));
    EXPECT_TRUE(wait_until([&] { return listener_.accepted.back().close_cause.has_value(); }));
    EXPECT_TRUE(listener_.accepted.back().bodies.empty());
    return listener_.accepted.back().close_cause.value();
  }

  void expect_connection_succeeds(const Address& address) {
    const RecordedConnection outgoing(client_network_.connect(address, GetParam()));
    EXPECT_TRUE(wait_until([&] { return outgoing.is_established || outgoing.close_cause; }));
    EXPECT_FALSE(outgoing.close_cause) << outgoing.close_cause->message;
  }

  EventLoop loop_;
  const Credentials server_credentials_ = generate_credentials();
  const Credentials client_credentials_ = derive_credentials(server_credentials_, Role::kClient);
  TlsNetwork server_network_{loop_, server_credentials_, {.handshake_timeout = kTestTimeout}};
  TlsNetwork client_network_{loop_, client_credentials_, {.handshake_timeout = kTestTimeout}};
  RecordedListener listener_{server_network_, kLoopback};
  const Address address_ = listener_.listener->get_address();
};

INSTANTIATE_TEST_SUITE_P(Lanes, TlsNetworkTest, testing::Values(Lane::kControl, Lane::kBulk),
                         [](const auto& lane) { return lane.param == Lane::kBulk ? "Bulk" : "Control"; });

TEST_P(TlsNetworkTest, EveryRoleConnectsAndIsReported) {
  for (const Role role : {Role::kClient, Role::kAdministrator, Role::kServer}) {
    listener_.accepted.clear();
    TlsNetwork network(loop_, derive_credentials(server_credentials_, role));
    RecordedConnection outgoing(network.connect(address_, GetParam()));
    outgoing.connection->send({"request"});
    ASSERT_TRUE(wait_until([&] { return !listener_.accepted.empty() && !listener_.accepted[0].bodies.empty(); }));
    EXPECT_EQ(listener_.accepted[0].connection->get_peer_role(), role);
    listener_.accepted[0].connection->send({"last reply"});
    listener_.accepted[0].connection.reset();
    ASSERT_TRUE(wait_until([&] { return outgoing.close_cause.has_value(); }));
    EXPECT_THAT(outgoing.bodies, ElementsAre("last reply"));
  }
}

TEST_P(TlsNetworkTest, MessagesOfAllSizesArriveIntactAndInOrder) {
  const RecordedConnection outgoing(client_network_.connect(address_, GetParam()));
  const Buffer bytes = generate_payload(kMaximumMessageBytes);
  std::vector<Message> messages = {{"", bytes}};
  for (size_t size = 1; size < (8 << 20); size = size * 3 / 2 + 1) {
    messages.push_back({std::string(bytes.get_view().substr(1, size % 100000)), bytes.get_slice(size, size)});
  }
  for (const Message& message : messages) outgoing.connection->send(message);
  ASSERT_TRUE(wait_until([&] { return !listener_.accepted.empty(); }));
  const RecordedConnection& incoming = listener_.accepted[0];
  ASSERT_TRUE(wait_until([&] { return incoming.bodies.size() == messages.size(); }));
  for (size_t index = 0; index < messages.size(); ++index) {
    EXPECT_TRUE(incoming.bodies[index] == messages[index].body) << "index=" << index;
    EXPECT_TRUE(incoming.payloads[index].get_view() == messages[index].payload.get_view()) << "index=" << index;
  }
  EXPECT_TRUE(wait_until([&] { return outgoing.connection->get_queued_bytes() == 0; }));
  if (GetParam() == Lane::kBulk) EXPECT_GT(get_event_counts().at("network.bulk_reading_paused"), 0);
}

TEST_P(TlsNetworkTest, HandlerMayDestroyItsConnection) {
  std::unique_ptr<Connection> outgoing = client_network_.connect(address_, GetParam());
  int message_count = 0;
  outgoing->set_handlers({.on_message = [&](const Message&) {
    outgoing.reset();
    ++message_count;
  }});
  ASSERT_TRUE(wait_until([&] { return !listener_.accepted.empty(); }));
  for (int index = 0; index < 10; ++index) listener_.accepted[0].connection->send({"body"});
  ASSERT_TRUE(wait_until([&] { return listener_.accepted[0].close_cause.has_value(); }));
  EXPECT_EQ(message_count, 1);
}

TEST_P(TlsNetworkTest, ConnectionMayBeDestroyedDuringHandshake) {
  for (Duration delay = 0s; delay < 4ms; delay += 50us) {
    TlsNetwork network(loop_, client_credentials_);
    const RecordedConnection outgoing(network.connect(address_, GetParam()));
    loop_.run_task(sleep_for(loop_, delay));
  }
  expect_connection_succeeds(address_);
}

TEST_P(TlsNetworkTest, WrongClusterIsNamed) {
  const Error error = connect_and_fail(generate_credentials(), address_);
  EXPECT_EQ(error.code, ErrorCode::kUnauthenticated);
  EXPECT_THAT(error.message, HasSubstr("does not belong to cluster"));
}

TEST_P(TlsNetworkTest, WrongKeyIsNamed) {
  Credentials credentials = client_credentials_;
  credentials.role_key[0] ^= 1;
  const Error error = connect_and_fail(credentials, address_);
  EXPECT_EQ(error.code, ErrorCode::kUnauthenticated);
  EXPECT_THAT(error.message, HasSubstr("rejected the client key"));
}

TEST_P(TlsNetworkTest, ClientKeyDoesNotGrantHigherRole) {
  Credentials credentials = client_credentials_;
  for (const Role role : {Role::kAdministrator, Role::kServer}) {
    credentials.role = role;
    EXPECT_EQ(connect_and_fail(credentials, address_).code, ErrorCode::kUnauthenticated);
  }
  EXPECT_TRUE(listener_.accepted.empty());
  EXPECT_ERROR(client_network_.listen(kLoopback, {}), ErrorCode::kUnauthenticated);
}

TEST_P(TlsNetworkTest, AcceptorWithClientKeyButWithoutSigningKeyIsRejected) {
  Credentials credentials = client_credentials_;
  credentials.server_public_key = generate_credentials().server_public_key;
  const Error error = connect_and_fail(credentials, address_);
  EXPECT_EQ(error.code, ErrorCode::kUnauthenticated);
  EXPECT_THAT(error.message, HasSubstr("signature is invalid"));
}

TEST_P(TlsNetworkTest, OversizedAndCorruptFramesCloseOnlyTheirConnection) {
  const ExpectedEvents events{"network.malformed_frame_received"};
  EXPECT_EQ(send_invalid_plaintext(std::string(kFrameHeaderBytes, '\xff')).code, ErrorCode::kTooLarge);
  FrameWriter writer;
  writer.append({"body"});
  std::string frame(writer.get_next_bytes());
  frame.back() ^= 1;
  EXPECT_EQ(send_invalid_plaintext(frame).code, ErrorCode::kCorruption);
  expect_connection_succeeds(address_);
}

TEST_P(TlsNetworkTest, PeerWithoutTlsIsDisconnected) {
  const ExpectedEvents events{"network.handshake_failed"};
  RawSocket socket(address_);
  socket.output = "GET / HTTP/1.1\r\n\r\n";
  EXPECT_TRUE(wait_until([&] { return !socket.transfer_bytes(); }));
  EXPECT_TRUE(listener_.accepted.empty());
}

TEST_P(TlsNetworkTest, SilentPeerTimesOutAtBothEnds) {
  const ExpectedEvents events{"network.handshake_timed_out"};
  ASSERT_OK_AND_ASSIGN(const ListeningSocket silent_server, open_listening_socket(kLoopback));
  const Error error = connect_and_fail(client_credentials_, silent_server.address, {.handshake_timeout = 20ms});
  EXPECT_EQ(error.code, ErrorCode::kUnreachable);
  EXPECT_THAT(error.message, HasSubstr("timeout"));

  TlsNetwork network(loop_, server_credentials_, {.handshake_timeout = 20ms});
  const RecordedListener listener(network, kLoopback);
  RawSocket silent_client(listener.listener->get_address());
  EXPECT_TRUE(wait_until([&] { return !silent_client.transfer_bytes(); }));
}

TEST_P(TlsNetworkTest, SilentPeersDoNotExcludeValidOnes) {
  const ExpectedEvents events{"network.handshake_evicted"};
  TlsNetwork network(loop_, server_credentials_, {.handshake_timeout = 1h, .maximum_handshake_count = 2});
  const RecordedListener listener(network, kLoopback);
  RawSocket first(listener.listener->get_address());
  const RawSocket second(listener.listener->get_address());
  expect_connection_succeeds(listener.listener->get_address());
  EXPECT_TRUE(wait_until([&] { return !first.transfer_bytes(); }));
}

TEST_P(TlsNetworkTest, OverloadedListenerStartsNoHandshakeCloseToItsTimeout) {
  TlsNetwork network(loop_, server_credentials_,
                     {.handshake_timeout = 2s, .maximum_handshake_count = 1, .handshake_eviction_age = 1h});
  const RecordedListener listener(network, kLoopback);
  const RawSocket first(listener.listener->get_address());
  RawSocket second(listener.listener->get_address());
  const uint64_t timeout_count = get_event_counts().at("network.handshake_timed_out");
  ASSERT_TRUE(wait_until([&] { return !second.transfer_bytes(); }));
  EXPECT_EQ(get_event_counts().at("network.handshake_timed_out"), timeout_count + 1);
}

TEST_P(TlsNetworkTest, ListenerRecoversFromDescriptorExhaustion) {
  const RawSocket waiting_socket(address_);
  const uint64_t failure_count = get_event_counts().at("network.accept_failed");
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  EXPECT_TRUE(wait_until([&] { return get_event_counts().at("network.accept_failed") > failure_count; }));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  expect_connection_succeeds(address_);
}

TEST_P(TlsNetworkTest, RefusedConnectionAndInvalidAddressAreUnreachable) {
  // A socket that is bound but does not listen keeps other programs from taking the port.
  ASSERT_OK_AND_ASSIGN(SocketAddress bound_address, resolve_address(kLoopback));
  auto* const generic_address = reinterpret_cast<sockaddr*>(&bound_address.storage);
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(descriptor.get_value(), generic_address, bound_address.size), 0);
  ASSERT_EQ(getsockname(descriptor.get_value(), generic_address, &bound_address.size), 0);
  const Error refused = connect_and_fail(client_credentials_, format_address(bound_address));
  EXPECT_EQ(refused.code, ErrorCode::kUnreachable);
  EXPECT_THAT(refused.message, HasSubstr("Connection refused"));
  for (const char* address : {"", "127.0.0.1", ":1", "127.0.0.1:65536", "127.0.0.1:x"}) {
    EXPECT_THAT(connect_and_fail(client_credentials_, address).message, HasSubstr("expected HOST:PORT"));
  }
}

TEST_P(TlsNetworkTest, PortInUseIsNamedAndHostNameIsResolved) {
  const auto second_listener = server_network_.listen(address_, {});
  ASSERT_TRUE(has_error(second_listener, ErrorCode::kBusy));
  EXPECT_THAT(second_listener.error().message, HasSubstr(address_ + ": the port is in use"));
  expect_connection_succeeds("localhost" + address_.substr(address_.find(':')));
}

TEST_P(TlsNetworkTest, SlowLookupDelaysNoOtherNameAndIsOutsideTheHandshakeTimeout) {
  std::promise<void> reply;
  const auto look_up_host = [reply_future = reply.get_future().share(), target = address_](const Address& address) {
    if (address == "slow:1") reply_future.wait();
    return parse_numeric_address(target);
  };
  TlsNetwork network(loop_, client_credentials_, {.handshake_timeout = 2s, .host_lookup_function = look_up_host});
  const RecordedConnection slow(network.connect("slow:1", GetParam()));
  network.connect("slow:1", GetParam()).reset();
  const RecordedConnection fast(network.connect("fast:1", GetParam()));
  ASSERT_TRUE(wait_until([&] { return fast.is_established; }));
  loop_.run_task(sleep_for(loop_, 2100ms));
  reply.set_value();
  EXPECT_TRUE(wait_until([&] { return slow.is_established || slow.close_cause; }));
  EXPECT_FALSE(slow.close_cause);
}

TEST_P(TlsNetworkTest, LastAddressIsUsedWhileLookupsFailOrHang) {
  const ExpectedEvents events{"network.host_lookup_failed"};
  std::promise<void> reply;  // Outlives the network, whose destructor must not wait for the last lookup.
  const auto look_up_host = [reply_future = reply.get_future().share(), target = address_,
                             lookup_count = std::make_shared<int>()](const Address&) -> Result<SocketAddress> {
    if (++*lookup_count == 2) return parse_numeric_address(target);
    if (*lookup_count == 4) reply_future.wait();
    return make_error(ErrorCode::kUnreachable, "the lookup has failed");
  };
  TlsNetwork network(loop_, client_credentials_,
                     {.handshake_timeout = kTestTimeout, .host_lookup_function = look_up_host});
  for (const bool is_success_expected : {false, true, true, true, true}) {
    const RecordedConnection outgoing(network.connect("name:1", GetParam()));
    ASSERT_TRUE(wait_until([&] { return outgoing.is_established || outgoing.close_cause; }));
    ASSERT_EQ(outgoing.is_established, is_success_expected);
    if (!is_success_expected) EXPECT_THAT(outgoing.close_cause->message, HasSubstr("the lookup has failed"));
  }
}

TEST_P(TlsNetworkTest, DescriptorLimitClosesIdleClientsButNoActiveOneAndNoServer) {
  const ExpectedEvents events{"network.client_connection_evicted"};
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const ScopeGuard restore_limit([&] { setrlimit(RLIMIT_NOFILE, &limit); });
  const rlimit low_limit{256, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const RecordedConnection peer(server_network_.connect(address_, GetParam()));
  ASSERT_TRUE(wait_until([&] { return listener_.accepted.size() == 1; }));
  const RecordedConnection active(client_network_.connect(address_, GetParam()));
  ASSERT_TRUE(wait_until([&] { return listener_.accepted.size() == 2; }));
  EXPECT_FALSE(server_network_.is_descriptor_limit_reached());
  std::deque<RecordedConnection> idle;
  while (idle.size() < low_limit.rlim_cur) {
    idle.emplace_back(client_network_.connect(address_, GetParam()));
    active.connection->send({"request"});
    ASSERT_TRUE(wait_until([&] {
      return listener_.accepted.size() == 2 + idle.size() && listener_.accepted[1].bodies.size() == idle.size();
    }));
  }
  EXPECT_TRUE(idle.front().close_cause);
  EXPECT_FALSE(peer.close_cause || active.close_cause || idle.back().close_cause);
  EXPECT_TRUE(server_network_.is_descriptor_limit_reached());
}

TEST_P(TlsNetworkTest, DescriptorLimitClosesAnAnsweredClientBeforeAnOlderOneWithoutAnAnswer) {
  const RecordedConnection waiting(client_network_.connect(address_, GetParam()));
  ASSERT_TRUE(wait_until([&] { return listener_.accepted.size() == 1; }));
  const RecordedConnection answered(client_network_.connect(address_, GetParam()));
  waiting.connection->send({"request"});
  ASSERT_TRUE(wait_until([&] { return listener_.accepted.size() == 2 && !listener_.accepted[0].bodies.empty(); }));
  listener_.accepted[1].connection->send({"reply"});
  ASSERT_TRUE(wait_until([&] { return !answered.bodies.empty(); }));
  const RawSocket new_socket(address_);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{4, limit.rlim_max};  // No descriptor is free, and one connection may remain.
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const bool is_closed = wait_until([&] { return waiting.close_cause || answered.close_cause; });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(is_closed && answered.close_cause);
}

TEST_P(TlsNetworkTest, DescriptorLimitCountsFilesAboveTheDescriptorsOfTheConnections) {
  constexpr int kLimit = 512;
  constexpr int kFirstFileDescriptor = 416;
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const ScopeGuard restore_limit([&] { setrlimit(RLIMIT_NOFILE, &limit); });
  const rlimit low_limit{kLimit, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  std::deque<FileDescriptor> files;
  while (files.size() < kLimit - kFirstFileDescriptor) files.emplace_back(fcntl(2, F_DUPFD, kFirstFileDescriptor));
  std::deque<RecordedConnection> connections;
  while (connections.size() < kLimit) {
    connections.emplace_back(client_network_.connect(address_, GetParam()));
    ASSERT_TRUE(wait_until([&] { return listener_.accepted.size() == connections.size(); }));
  }
  // Both ends of the connections that were added after the last count are in this process.
  EXPECT_TRUE(wait_until([] { return list_numbers("/proc/self/fd").size() <= kLimit * 3 / 4 + kLimit / 16; }));
  EXPECT_FALSE(connections.back().close_cause);
}

using BulkThreadTest = TlsNetworkTest;

INSTANTIATE_TEST_SUITE_P(BulkLane, BulkThreadTest, testing::Values(Lane::kBulk));

// The server's bulk thread sleeps in a signal handler, and so does not close the connections that are evicted.
TEST_P(BulkThreadTest, StalledThreadDoesNotExhaustDescriptors) {
  constexpr size_t kClientCount = 200;
  const TlsNetworkOptions options{.handshake_timeout = kTestTimeout, .bulk_thread_count = 1};
  TlsNetwork server(loop_, server_credentials_, options);
  TlsNetwork client(loop_, client_credentials_, options);
  const RecordedListener listener(server, kLoopback);
  std::deque<RecordedConnection> connections;
  const size_t initial_descriptor_count = list_numbers("/proc/self/fd").size();
  connections.emplace_back(client.connect(listener.listener->get_address(), Lane::kBulk));
  const std::set<int> other_thread_ids = list_numbers("/proc/self/task");
  ASSERT_TRUE(wait_until([&] { return listener.accepted.size() == 1; }));
  const auto previous_handler = signal(SIGUSR1, [](int) { sleep(2); });
  const ScopeGuard restore_handler([&] { std::ignore = signal(SIGUSR1, previous_handler); });
  while (connections.size() < kClientCount) {
    connections.emplace_back(client.connect(listener.listener->get_address(), Lane::kBulk));
  }
  while (list_numbers("/proc/self/fd").size() < initial_descriptor_count + kClientCount)
    std::this_thread::sleep_for(1ms);
  for (const int thread_id : list_numbers("/proc/self/task")) {
    if (!other_thread_ids.contains(thread_id)) ASSERT_EQ(tgkill(getpid(), thread_id, SIGUSR1), 0);
  }
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const ScopeGuard restore_limit([&] { setrlimit(RLIMIT_NOFILE, &limit); });
  const rlimit low_limit{list_numbers("/proc/self/fd").size() * 4 / 3, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const uint64_t failure_count = get_event_counts()["network.accept_failed"];
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::all_of(connections,
                               [](const auto& other) { return other.is_established || other.close_cause; });
  }));
  EXPECT_TRUE(server.is_descriptor_limit_reached());
  EXPECT_EQ(get_event_counts()["network.accept_failed"], failure_count);
}

TEST_P(TlsNetworkTest, CallsBeyondQueueLimitAreRefusedAndOthersSucceed) {
  RpcEndpoint server(loop_, server_network_);
  server.register_handler(kEcho, echo_request);
  ASSERT_OK_AND_ASSIGN(const Address address, server.listen(kLoopback));
  RpcEndpoint client(loop_, client_network_, {.maximum_queued_bytes = 8 << 20});
  const CallOptions options{.timeout = kTestTimeout, .lane = GetParam(), .payload = generate_payload(4 << 20)};
  std::vector<Task<Result<std::string>>> calls;
  for (const char* value : {"1", "2", "3"}) calls.push_back(call_with_text(client, address, kEcho, value, options));
  const std::vector<Result<std::string>> results = loop_.run_task(wait_for_all(std::move(calls)));
  EXPECT_EQ(results[0], "1");
  EXPECT_EQ(results[1], "2");
  EXPECT_ERROR(results[2], ErrorCode::kOverloaded);
  EXPECT_EQ(loop_.run_task(call_with_text(client, address, kEcho, "4", options)), "4");
}

// The client's network always uses its socket thread.
class SocketThreadTest : public TlsNetworkTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until([&] { return outgoing_.is_established && !listener_.accepted.empty(); }));
  }

  // Calls `callback` after the next loop iteration has started its sends, and before any of them can finish.
  void run_during_send(Callback callback) {
    bool has_run = false;
    FlushHook hook{.callback = [&] {
      callback();
      has_run = true;
    }};
    loop_.schedule_flush(hook);
    ASSERT_TRUE(wait_until([&] { return has_run; }));
  }

  TlsNetwork network_{
      loop_, client_credentials_, {.handshake_timeout = kTestTimeout, .socket_thread = SocketThreadThresholds{0, 0}}};
  RecordedConnection outgoing_{network_.connect(address_, GetParam())};
};

INSTANTIATE_TEST_SUITE_P(ControlLane, SocketThreadTest, testing::Values(Lane::kControl));

TEST_P(SocketThreadTest, MessagesQueuedDuringASendArriveBeforeTheClose) {
  const ExpectedEvents events{"network.write_job_started", "network.closed_during_job"};
  outgoing_.connection->send({"first"});
  run_during_send([&] {
    outgoing_.connection->send({"second"});
    outgoing_.connection.reset();
  });
  ASSERT_TRUE(wait_until([&] { return listener_.accepted[0].close_cause.has_value(); }));
  EXPECT_THAT(listener_.accepted[0].bodies, ElementsAre("first", "second"));
  EXPECT_EQ(listener_.accepted[0].close_cause->code, ErrorCode::kInterrupted);
}

TEST_P(SocketThreadTest, MessageQueuedDuringASendNeedsNoFurtherEvent) {
  outgoing_.connection->send({"first"});
  run_during_send([&] { outgoing_.connection->send({"second"}); });
  ASSERT_TRUE(wait_until([&] { return listener_.accepted[0].bodies.size() == 2; }));
  EXPECT_THAT(listener_.accepted[0].bodies, ElementsAre("first", "second"));
}

TEST_P(SocketThreadTest, CloseByThePeerDuringASendIsReported) {
  outgoing_.connection->send({"first"});
  run_during_send([&] {
    listener_.accepted.clear();
    outgoing_.connection->send({"second", generate_payload(8 << 20)});
  });
  EXPECT_TRUE(wait_until([&] { return outgoing_.close_cause.has_value(); }));
}

TEST_P(SocketThreadTest, MessagesAreDeliveredBeforeTheClose) {
  const ExpectedEvents events{"network.read_job_started"};
  for (const char* body : {"first", "second"}) listener_.accepted[0].connection->send({body});
  listener_.accepted.clear();
  ASSERT_TRUE(wait_until([&] { return outgoing_.close_cause.has_value(); }));
  EXPECT_THAT(outgoing_.bodies, ElementsAre("first", "second"));
}

TEST_P(SocketThreadTest, HandlerMayDestroyItsConnection) {
  int message_count = 0;
  outgoing_.connection->set_handlers({.on_message = [&](const Message&) {
    outgoing_.connection.reset();
    ++message_count;
  }});
  for (int index = 0; index < 10; ++index) listener_.accepted[0].connection->send({"body"});
  ASSERT_TRUE(wait_until([&] { return listener_.accepted[0].close_cause.has_value(); }));
  EXPECT_EQ(message_count, 1);
}

TEST_P(SocketThreadTest, OrderIsKeptWhileTheSaturationCrossesTheThreshold) {
  const ExpectedEvents events{"network.read_job_started", "network.write_job_started"};
  constexpr double kThreshold = 0.5;
  TlsNetwork network(
      loop_, server_credentials_,
      {.handshake_timeout = kTestTimeout, .socket_thread = SocketThreadThresholds{kThreshold / 2, kThreshold}});
  const RecordedListener echo(network, kLoopback);
  const RecordedConnection outgoing(network.connect(echo.listener->get_address(), Lane::kControl));
  ASSERT_TRUE(wait_until([&] { return !echo.accepted.empty(); }));
  Connection& incoming = *echo.accepted[0].connection;
  incoming.set_handlers(
      {.on_message = [&](Message message) { incoming.send(std::move(message)); }, .on_closed = [](const Error&) {}});
  std::vector<std::string> bodies;
  for (int phase = 0; phase < 6; ++phase) {
    const bool is_busy = phase % 2 == 0;
    for (int matching_count = 0; matching_count < 20;) {
      outgoing.connection->send(
          {bodies.emplace_back(fmt::format("{:{}}", bodies.size(), bodies.size() * 97 % 20'000 + 1))});
      if (is_busy) std::this_thread::sleep_for(1ms);
      loop_.run_task(sleep_for(loop_, is_busy ? 0ms : 10ms));
      matching_count += int{is_busy ? loop_.get_saturation() >= kThreshold : loop_.get_saturation() < kThreshold / 2};
    }
  }
  ASSERT_TRUE(wait_until([&] { return outgoing.bodies.size() == bodies.size(); }));
  EXPECT_TRUE(outgoing.bodies == bodies);
}

TEST_P(SocketThreadTest, FullSocketKeepsTheOrderOfMessages) {
  // The receiver has its own loop, so it reads only when the test runs that loop.
  EventLoop receiver_loop;
  TlsNetwork receiver_network(receiver_loop, server_credentials_, {.handshake_timeout = kTestTimeout});
  const RecordedListener receiver(receiver_network, kLoopback);
  const auto receive_until = [&](const std::function<bool()>& predicate) {
    return wait_until([&] {
      receiver_loop.run_task(sleep_for(receiver_loop, 1ms));
      return predicate();
    });
  };
  const RecordedConnection outgoing(network_.connect(receiver.listener->get_address(), Lane::kControl));
  ASSERT_TRUE(receive_until([&] { return outgoing.is_established && !receiver.accepted.empty(); }));

  const Buffer payload = generate_payload(100'000);
  const uint64_t initial_count = get_event_counts()["network.socket_full"];
  std::vector<std::string> bodies;
  const auto send_message = [&] {
    outgoing.connection->send({bodies.emplace_back(std::to_string(bodies.size())), payload});
  };
  ASSERT_TRUE(wait_until([&] {
    // A job with a backlog ends after a few transfers, and then waits for a writable socket without filling it.
    if (outgoing.connection->get_queued_bytes() == 0) {
      send_message();
      run_during_send(send_message);
    }
    return get_event_counts()["network.socket_full"] > initial_count;
  }));
  ASSERT_TRUE(receive_until([&] { return receiver.accepted[0].bodies.size() == bodies.size(); }));
  EXPECT_EQ(receiver.accepted[0].bodies, bodies);
  for (const Buffer& received : receiver.accepted[0].payloads) EXPECT_TRUE(received.get_view() == payload.get_view());
}

}  // namespace
}  // namespace hlfs
