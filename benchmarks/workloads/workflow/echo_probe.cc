// Answers one-byte TCP echoes and measures their round trip to peers. Prints a timeline and exits on SIGTERM.

#include <CLI/CLI.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <cstdlib>
#include <exception>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "distributions.h"
#include "recorder.h"

namespace hlfs::workflow {
namespace {

using boost::asio::ip::tcp;

constexpr double kEchoesPerPeerPerSecond = 3;

void answer_echoes(tcp::socket socket) {
  char byte[1];
  boost::system::error_code error;
  while (socket.read_some(boost::asio::buffer(byte), error) == 1) socket.write_some(boost::asio::buffer(byte), error);
}

// Peers start and stop at different times, so a failed connection is repeated.
void probe_peer(boost::asio::io_context& context, const tcp::resolver::results_type& endpoints, Recorder& recorder) {
  Random random(std::random_device{}());
  for (;; std::this_thread::sleep_for(1s)) {
    tcp::socket socket(context);
    boost::system::error_code error;
    boost::asio::connect(socket, endpoints, error);
    while (!error) {
      std::this_thread::sleep_for(draw_arrival_interval(random, kEchoesPerPeerPerSecond));
      char byte[1] = {};
      const Clock::time_point start_time = Clock::now();
      socket.write_some(boost::asio::buffer(byte), error);
      if (!error) socket.read_some(boost::asio::buffer(byte), error);
      if (!error) recorder.add_latency("echo", start_time, Clock::now() - start_time);
    }
  }
}

[[noreturn]] void run_probe(const std::string& address, const std::string& port,
                            const std::vector<std::string>& peers) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  boost::asio::io_context context;
  tcp::resolver resolver(context);
  tcp::acceptor acceptor(context, resolver.resolve(address, port).begin()->endpoint());
  std::vector<tcp::resolver::results_type> peer_endpoints;
  peer_endpoints.reserve(peers.size());
  for (const std::string& peer : peers) peer_endpoints.push_back(resolver.resolve(peer, port));

  Recorder recorder;
  std::thread([&] {
    while (true) std::thread(answer_echoes, acceptor.accept()).detach();
  }).detach();
  for (const auto& endpoints : peer_endpoints) std::thread([&] { probe_peer(context, endpoints, recorder); }).detach();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  std::cout << nlohmann::json{{"timeline", recorder.format_timeline()}} << '\n' << std::flush;
  std::_Exit(0);  // The detached threads still use this frame.
}

}  // namespace
}  // namespace hlfs::workflow

int main(int argc, char** argv) try {
  CLI::App app("Measures the round trip of a bare TCP echo until SIGTERM, then prints JSON");
  std::string address;
  std::string port = "7458";
  std::vector<std::string> peers;
  app.add_option("address", address, "The address to listen on")->required();
  app.add_option("peers", peers, "Hosts that also run this program");
  app.add_option("--port", port)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  hlfs::workflow::run_probe(address, port, peers);
} catch (const std::exception& error) {
  std::cerr << "echo_probe: " << error.what() << '\n';
  return 1;
}
