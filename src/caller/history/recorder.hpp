// Keeps the record of this program's run. Any thread may call these, and none waits for a node.
#pragma once

#include <span>
#include <string>

#include "base/status.hpp"
#include "history/part.hpp"

namespace tarn::history {

// While it lives, the launches of this thread are recorded under that name.
class Subject {
 public:
  Subject(const std::string& what, bool is_replay);
  Subject(const Subject&) = delete;
  ~Subject();

  const std::string& what;
  const bool is_replay;
  const Time began = std::chrono::steady_clock::now();

 private:
  const Subject* const outer_;
};

// Each is for a try that has just ended.
void note_launch(Time began, std::span<const Part> parts, bool has_failed);
void note_save(const std::string& step, Time began, std::span<const Part> parts, bool has_failed);
void note_setback(std::string_view cause, const Status& fault, std::optional<NodeId> node,
                  Duration lost);

}  // namespace tarn::history
