// Preloaded, it delays pthread_detach, and aborts if the thread has exited meanwhile. glibc's version can crash if the
// thread exits during the call.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int pthread_detach(pthread_t thread) {
  const auto detach_thread = reinterpret_cast<decltype(&pthread_detach)>(dlsym(RTLD_NEXT, "pthread_detach"));
  usleep(100'000);
  if (pthread_tryjoin_np(thread, nullptr) == 0) std::abort();
  return detach_thread(thread);
}
