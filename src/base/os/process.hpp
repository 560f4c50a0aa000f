// Starting other programs, and facts about this one.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/os/file.hpp"

namespace tarn::os {

inline constexpr int kNullDevice = -1;

struct Launch {
  std::vector<std::string> arguments;  // The first is the program, looked up in PATH.
  // Entries are NAME=VALUE. Without a list, the program gets this process's environment.
  std::optional<std::vector<std::string>> environment;
  // What become the program's descriptors 0, 1, 2 and so on. It inherits no others.
  std::vector<int> descriptors = {kNullDevice, kNullDevice, kNullDevice};
  Path folder;  // Where to run, or empty for the current folder.
  bool own_session = false;
};

// Starts a child with no signal blocked or ignored. It doesn't copy this process's memory map, so
// it is as quick from a large process as from a small one.
Result<pid_t> spawn(const Launch& launch);

struct Finished {
  bool succeeded = false;
  std::string output;
};
struct Listening {
  bool is_quiet = false;  // Its errors are dropped, unless they are what is gathered.
  // May change the output so far. If it returns false, the program gets SIGPIPE when it next
  // writes.
  std::function<bool(std::string&)> goes_on;
};
// Runs a program to its end, and gathers what it writes to `stream`. It shares the other two.
Result<Finished> run(std::vector<std::string> arguments, int stream = 1,
                     const Listening& listening = {});

// Replaces this process with a program, looked up in PATH. Returns only if that fails.
Status become(const std::vector<std::string>& arguments);

// Has the kernel kill this process when the thread of `parent` that started it ends. False if that
// has happened already.
bool die_with(pid_t parent);

// A status from waitpid() in words, such as "exited with code 127".
std::string describe_end(int wait_status);
// To follow a message about a worker that may have run out of addresses. Empty if it has no limit.
std::string describe_address_limit();

// The folder that has this program's bin/, lib/ and include/.
Path install_prefix();

// The cores on which the calling thread may run. It can give some up, for itself and for the
// threads and processes that it starts.
std::vector<int> allowed_cores();
void keep_to_cores(std::span<const int> cores, pid_t thread = 0);

// The threads of a process and of all its descendants.
std::vector<pid_t> threads_under(pid_t process);

// The cores and the bytes of memory that this process may use.
std::uint32_t available_cores();
std::uint64_t available_memory();

// The bytes of memory that a process holds and no file backs, or 0 if it is gone.
std::uint64_t private_memory(pid_t process);
// The same for this process, which must not have been forked. It opens a file only once.
std::uint64_t own_private_memory();

// A descendant that has forked is taken to share its private memory with its children.
struct Descendants {
  std::uint64_t bytes = 0;
  std::uint64_t threads = 0;
};
Descendants descendants_of(pid_t process);
inline std::uint64_t family_memory(pid_t process) {
  return private_memory(process) + descendants_of(process).bytes;
}

// The processor time that all its threads have used, or 0 if it is gone.
double processor_seconds(pid_t process);

// Whether any of its threads is running, or waiting for a core.
bool is_runnable(pid_t process);
// Whether a signal or a debugger has stopped it.
bool is_paused(pid_t process);
bool has_paused_descendant(pid_t process);

// kLimit, with advice, unless this process can open a few more files or sockets.
Status check_spare_descriptors();

// Raises the limit on open files as far as it goes.
void allow_many_files();

}  // namespace tarn::os
