// The *watcher* is a library that is preloaded in each interpreter. It tells the worker which files
// tasks have looked at, and what they were refused, in whatever language they did so.
#pragma once

namespace tarn::node {

// An interpreter's descriptors: its socket for notes, and the watcher's own file.
inline constexpr int kOwnNotes = 6;
inline constexpr int kOwnWatcher = 7;

// Each is a packet. A path is missed if it is closed to tasks, and else seen, even if it is absent.
// An absolute path may follow.
struct Note {
  enum class Kind : char { kEndOfGraph, kSeen, kMissed, kRefusedWrite, kRefusedCall };
  Kind kind = Kind::kEndOfGraph;
  bool outlasts_bundle = false;  // It is from a process that began the graph, not from a fork.
  int call = 0;                  // The number of a system call.
};

}  // namespace tarn::node
