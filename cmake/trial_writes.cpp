// Has a write to protected memory fault before ThreadSanitizer hears of it.
//
// A parallel loop's write to a static faults, and so never happens. But the sanitizer records each
// write beforehand, and would report a race whenever two threads were about to make one.
#include <cstddef>

namespace {

// A page that also holds std::cout is writable at times. The linker puts this between that and the
// program's own variables, as it sorts them by alignment, and starts a page on either side.
alignas(4096) [[gnu::used]] char page_break;

// The caller is about to overwrite this byte anyway.
void try_writing(void* place) {
  volatile char* const byte = static_cast<char*>(place);
  *byte = *byte;
}

}  // namespace

// Each ends in a jump, so the sanitizer still sees who called it.
#define WRAP_WRITE(name)                       \
  extern "C" void __real_##name(void* place);  \
  extern "C" void __wrap_##name(void* place) { \
    try_writing(place);                        \
    __real_##name(place);                      \
  }

#define WRAP_FILL(name, Source)                                                  \
  extern "C" void* __real_##name(void* place, Source source, std::size_t size);  \
  extern "C" void* __wrap_##name(void* place, Source source, std::size_t size) { \
    if (size > 0) try_writing(place);                                            \
    return __real_##name(place, source, size);                                   \
  }

WRAP_WRITE(__tsan_write1)
WRAP_WRITE(__tsan_write2)
WRAP_WRITE(__tsan_write4)
WRAP_WRITE(__tsan_write8)
WRAP_WRITE(__tsan_write16)
WRAP_FILL(memcpy, const void*)
WRAP_FILL(memmove, const void*)
WRAP_FILL(memset, int)

extern "C" void __real___tsan_write_range(void* place, std::size_t size);
extern "C" void __wrap___tsan_write_range(void* place, std::size_t size) {
  if (size > 0) try_writing(place);
  __real___tsan_write_range(place, size);
}
