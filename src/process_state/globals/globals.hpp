// Carries a program's static variables from the caller to its workers, finds out whether bodies
// write them, and carries such writes back.
//
// Both are processes of one executable. docs/internals/globals.md gives the method and its limits.
// A program must be linked with the options of the CMake target tarn_globals_link.
#pragma once

#include <optional>
#include <string>

#include "base/buffer.hpp"
#include "base/status.hpp"
#include "process_state/globals/changes.hpp"

namespace tarn::globals {

// Call each once in every process: from the executable's .preinit_array, which comes before any
// library's static initialisers; and after all the initialisers, just before main would run.
void mark_load();
void mark_start();

// In the caller. Any thread may call these.

// What a worker must be started with in TARN_CALLER_ADDRESSES. It also needs LD_BIND_NOW.
std::string describe_addresses();

// At each launch: what main changed, and what the static initialisers wrote, but for large tables.
// It is at most about 100 MiB unless the changes are scattered.
// `roots` may point to heap blocks too, which travel if there is room left.
Buffer capture(std::span<const Range> roots = {});

// Whether this thread's latest capture has left out a library's state, or a block that a variable
// points to.
bool has_left_some_out();

// After a worker has answered `refused` with kOtherTables: makes this capture and all later ones
// carry more of the tables. Empty if `refused` carried them all.
std::optional<Buffer> capture_more_than(const Buffer& refused, std::span<const Range> roots = {});

// After a body has used memory that `sent` lacked: makes this capture and all later ones carry
// main's large blocks too. Empty unless that might help.
std::optional<Buffer> capture_more_after(const Buffer& sent, std::span<const Range> roots);

// After a worker has answered `sent` with kNeedsLibraries and this subject: makes this capture and
// all later ones carry those libraries' state. Their thread_local variables must then be captured
// again.
Result<Buffer> capture_with(const std::string& libraries, const Buffer& sent,
                            std::span<const Range> roots);

// In a worker.

enum class Access : std::uint8_t { kRead, kWrite };

// Whether apply() would change nothing.
bool is_applied(const Buffer& captured, Access access);

// While no body runs: makes the variables as they were in the caller at that capture. A caller
// without an executable of its own sends an empty buffer, which changes and protects nothing.
//
// kOtherTables means that the static initialisers gave other tables here than in the caller.
// After a fault, no body may run until another apply() succeeds. The message is for the user.
Status apply(const Buffer& captured, Access access);

// For the handler of SIGSEGV: whether to return from it. A body that writes a variable may not go
// on. Nor may one that reaches a closed library, or a thread that it has started.
bool resume_after_fault(const void* address, bool in_body, bool on_bodys_thread);
// Why a body faulted there, if it used something that only the caller has.
std::optional<Status> explain_fault(const void* address);

// Not ok if a library has been used since apply() in another state than the caller's. Quick.
Status check_libraries();

// With Access::kRead: a place that something has tried to write since apply(), or null. Quick.
const void* first_write();

// Of the thread that has run the bodies.
struct Context {
  std::vector<Range> thread_locals;
  Address stack = 0;        // Any address in the bodies' stack.
  bool is_of_call = false;  // Its arguments lay on that stack, and in blocks that are free by now.
};

// With Access::kWrite: what has changed since apply(), for PendingWrites. Empty if nothing has.
// It takes in the heap blocks that the thread_local variables lead to. It fails unless that
// is all that the bodies have left, and the message says why.
Result<Buffer> written(const Context& context);
// The same, but bodies go on, and the blocks stay theirs.
Result<Buffer> written_so_far(const Context& context);

// With Access::kWrite, makes the call part of what has been written. Otherwise returns false.
bool leave_exit_call(const ExitCall& call);

// With Access::kWrite: a place that has changed, other than these guards' function-local statics,
// or null.
const void* first_write_beside(std::span<const void* const> guards);

// Whether it is part of the static storage that apply() has set.
bool is_static(const void* address);
// Names the variable there, for a message.
std::string describe(const void* address);

}  // namespace tarn::globals
