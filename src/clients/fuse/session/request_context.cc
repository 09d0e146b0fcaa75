#include "fuse/session/request_context.h"

namespace hlfs {

Caller get_caller(fuse_req_t request) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {context.uid,
          context.gid,
          static_cast<uint32_t>(context.pid),
          /*is_checked_by_kernel=*/true,
          read_credentials,
          get_context(request).has_fsetid};
}

}  // namespace hlfs
