// Creates /consumer with the blocking API, links it with the coroutine API, and prints the link count.
#include "library/blocking_client.h"

namespace {

hlfs::Status create_linked_file() {
  HLFS_TRY_ASSIGN(const hlfs::BlockingClient client, hlfs::BlockingClient::connect());
  HLFS_TRY(client.write_file("/consumer", "from C++"));
  hlfs::ClientThread& thread = client.get_thread();
  HLFS_TRY(thread.run([&] { return thread.get_paths().link("/consumer", "/consumer.link"); }));
  HLFS_TRY_ASSIGN(const hlfs::Attributes attributes, client.get_attributes("/consumer"));
  fmt::print("{}\n", attributes.link_count());
  return {};
}

}  // namespace

int main() {
  const hlfs::Status status = create_linked_file();
  if (!status) fmt::print(stderr, "{}\n", hlfs::describe_error(status.error()));
  return status ? 0 : 1;
}
