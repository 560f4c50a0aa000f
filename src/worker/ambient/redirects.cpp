#include "worker/ambient/redirects.hpp"

#include <unistd.h>

#include "worker/ambient/ambient.hpp"
#include "worker/globals/linking.hpp"

namespace tarn::ambient {
namespace {

int* errno_location() {
  if (Ambient* ambient = Ambient::current())
    ambient->ask_for_serial(
        "the body uses errno, as std::stod and its kin do, and an earlier iteration may have set "
        "it. Test results with std::isnan, and parse with std::from_chars");
  return &errno;
}

// Any other descriptor may be one of the worker's own connections.
bool may_read(int descriptor) {
  Ambient* ambient = Ambient::current();
  if (ambient == nullptr || ambient->has_opened(descriptor)) return true;
  ambient->refuse(
      "the body read from a descriptor that it had not got from open. Read the file in main, and "
      "pass its contents as an argument");
  errno = EBADF;
  return false;
}

ssize_t checked_read(int descriptor, void* out, std::size_t size) {
  return may_read(descriptor) ? read(descriptor, out, size) : -1;
}

ssize_t checked_pread(int descriptor, void* out, std::size_t size, off_t offset) {
  return may_read(descriptor) ? pread(descriptor, out, size, offset) : -1;
}

void* thread_specific(pthread_key_t key) {
  if (Ambient* ambient = Ambient::current())
    ambient->refuse(
        "the body called pthread_getspecific, whose values stay with main's thread. Use "
        "thread_local, or call the library that does this only in main");
  return pthread_getspecific(key);
}

}  // namespace

void redirect_own_modules() {
  globals::redirect("__errno_location", errno_location);
  globals::redirect("pthread_getspecific", thread_specific);
  for (const char* name : {"read", "__read_chk"}) globals::redirect(name, checked_read);
  for (const char* name : {"pread", "pread64", "__pread_chk", "__pread64_chk"})
    globals::redirect(name, checked_pread);
}

}  // namespace tarn::ambient
