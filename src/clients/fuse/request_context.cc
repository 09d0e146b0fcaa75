#include "fuse/request_context.h"

namespace hlfs {

Caller get_caller(fuse_req_t request) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {context.uid, context.gid, static_cast<uint32_t>(context.pid), get_context(request).has_default_permissions,
          read_credentials};
}

}  // namespace hlfs
