// The interposed functions that show whether a node's disk has failed a body's file.
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cwchar>

#include "process_state/interposed/interposed.hpp"

namespace tarn::ambient {
namespace {

// Linux writes less than it is asked to from about 2 GiB on.
constexpr std::size_t kMostWrittenAtOnce = std::size_t{1} << 30;

// What a body prints goes to a pipe.
bool is_bodys_file(const void* code, int descriptor) {
  if (descriptors_of(code) == nullptr) return false;
  const Kept kept;
  struct stat file {};
  return fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) && is_bodys(code);
}

ssize_t checked_write(const void* code, int descriptor, std::size_t size, ssize_t written) {
  if (std::cmp_greater_equal(written, std::min(size, kMostWrittenAtOnce))) return written;
  const int error = written < 0 ? errno : ENOSPC;
  if (is_disk_fault(error) && is_bodys_file(code, descriptor))
    descriptors_of(code)->note_disk_fault(error);
  return written;
}

// A stream's error flag is also set by bytes that are no character, and by a read that its mode
// forbids. A stream that is not writing had its writes checked as it turned.
bool is_bodys_own_error(std::FILE* file, int error) {
  if (is_disk_fault(error)) return false;
  if (error == EBADF && __freadable(file) == 0) return true;
  return std::fwide(file, 0) > 0 && (error == EILSEQ || __fwriting(file) == 0);
}

// The C library doesn't call those by name, but a stream remembers a failure until it is rewound,
// closed or cleared. By then errno may have another.
void check_stream(const void* code, std::FILE* file, bool will_flush) {
  if (descriptors_of(code) == nullptr || file == nullptr || __fwritable(file) == 0) return;
  if (!will_flush && std::ferror(file) == 0) return;
  const Kept kept;
  if (!is_bodys_file(code, fileno(file))) return;
  if (will_flush && __fpending(file) > 0) std::fflush(file);
  if (std::ferror(file) != 0 && !is_bodys_own_error(file, errno))
    descriptors_of(code)->note_disk_fault(is_disk_fault(errno) ? errno : kDoubtfulFault);
}

int checked_turn(const void* code, std::FILE* file, int result) {
  if (file != nullptr) {
    check_stream(code, file, false);
  } else if (const int error = errno;  // Of flushing all streams.
             result != 0 && is_disk_fault(error) && descriptors_of(code) != nullptr &&
             is_bodys(code)) {
    descriptors_of(code)->note_disk_fault(error);
  }
  return result;
}

}  // namespace

#define TARN_WRITE(name, parameters, arguments, size) \
  TARN_INTERPOSE(ssize_t, name, parameters,           \
                 return checked_write(caller, file, size, real arguments))

TARN_WRITE(write, (int file, const void* in, std::size_t size), (file, in, size), size)
TARN_WRITE(pwrite, (int file, const void* in, std::size_t size, off_t at), (file, in, size, at),
           size)
TARN_WRITE(pwrite64, (int file, const void* in, std::size_t size, off_t at), (file, in, size, at),
           size)
TARN_WRITE(writev, (int file, const void* parts, int count), (file, parts, count), 0)

// C requires one of these, or rewind, between a stream's writes and its reads.
#define TARN_TURN(name, parameters, arguments)                             \
  TARN_INTERPOSE(int, name, parameters, check_stream(caller, file, false); \
                 return checked_turn(caller, file, real arguments))

TARN_TURN(fflush, (std::FILE * file), (file))
TARN_TURN(fflush_unlocked, (std::FILE * file), (file))
TARN_TURN(fseek, (std::FILE * file, long offset, int from), (file, offset, from))
TARN_TURN(fseeko, (std::FILE * file, off_t offset, int from), (file, offset, from))
TARN_TURN(fseeko64, (std::FILE * file, off_t offset, int from), (file, offset, from))
TARN_TURN(fsetpos, (std::FILE * file, const void* place), (file, place))
TARN_TURN(fsetpos64, (std::FILE * file, const void* place), (file, place))

TARN_INTERPOSE(void, rewind, (std::FILE * file), check_stream(caller, file, true); real(file))
TARN_INTERPOSE(int, fclose, (std::FILE * file), check_stream(caller, file, true); return real(file))
TARN_INTERPOSE(void, clearerr, (std::FILE * file), check_stream(caller, file, false); real(file))
TARN_INTERPOSE(void, clearerr_unlocked, (std::FILE * file), check_stream(caller, file, false);
               real(file))

}  // namespace tarn::ambient
