#include "fuse/content/aio_writes.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

namespace hlfs {
namespace {

constexpr uint64_t kMaximumRequestCount = 1 << 20;

}  // namespace

int AioWrite::apply_flags(int open_flags) const {
  return SystemCall{SYS_pwritev2, {0, 0, 0, 0, 0, flags}}.apply_write_flags(open_flags);
}

std::vector<AioWrite> read_aio_writes(uint32_t thread_id, const SystemCall& call) {
  if (call.arguments[1] > kMaximumRequestCount) return {};
  std::vector<void*> addresses(call.arguments[1]);
  const iovec local_array{static_cast<void*>(addresses.data()), addresses.size() * sizeof(void*)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  const iovec remote_array{reinterpret_cast<void*>(call.arguments[2]), local_array.iov_len};
  if (process_vm_readv(thread_id, &local_array, 1, &remote_array, 1, 0) != static_cast<ssize_t>(local_array.iov_len)) {
    return {};
  }
  std::vector<iovec> remote_parts;
  remote_parts.reserve(addresses.size());
  for (void* address : addresses) remote_parts.push_back({address, sizeof(iocb)});
  std::vector<iocb> requests(addresses.size());
  for (size_t index = 0; index < requests.size();) {
    const size_t count = std::min<size_t>(requests.size() - index, IOV_MAX);
    const iovec local{&requests[index], count * sizeof(iocb)};
    const ssize_t size = process_vm_readv(thread_id, &local, 1, &remote_parts[index], count, 0);
    // Another thread may have unmapped a completed request.
    index += std::max<ssize_t>(size / static_cast<ssize_t>(sizeof(iocb)), 1);
  }
  std::vector<AioWrite> writes;
  for (const iocb& request : requests) {
    if (request.aio_lio_opcode != IOCB_CMD_PWRITE && request.aio_lio_opcode != IOCB_CMD_PWRITEV) continue;
    const SystemCall write{
        request.aio_lio_opcode == IOCB_CMD_PWRITE ? SYS_pwrite64 : SYS_pwritev,
        {request.aio_fildes, request.aio_buf, request.aio_nbytes, static_cast<uint64_t>(request.aio_offset)}};
    writes.push_back({write, static_cast<uint64_t>(request.aio_rw_flags)});
  }
  return writes;
}

}  // namespace hlfs
