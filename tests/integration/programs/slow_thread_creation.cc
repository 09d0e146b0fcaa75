// Preloaded, it delays each free() within pthread_create, which widens the race of that function with fork().
#include <dlfcn.h>
#include <sys/types.h>
#include <unistd.h>

namespace {

[[gnu::tls_model("initial-exec")]] thread_local bool is_creating_thread = false;

}  // namespace

extern "C" {

void free_in_libc(void* pointer) asm("__libc_free");

void free(void* pointer) {
  free_in_libc(pointer);
  if (is_creating_thread && pointer != nullptr) usleep(5000);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*), void* argument) {
  const auto create_thread = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  is_creating_thread = true;
  const int result = create_thread(thread, attributes, function, argument);
  is_creating_thread = false;
  return result;
}
}
