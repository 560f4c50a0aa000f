#include "caller/history/recorder.hpp"

#include <utility>

#include "history/lines.hpp"

namespace tarn::history {
namespace {

// Workers measure nothing shorter.
constexpr Duration kShortestSpan = std::chrono::milliseconds(40);

constinit thread_local const Subject* subject = nullptr;
constinit Time start{};
constinit double unix_start = 0;
void (*printer)(const std::string&) = nullptr;

Time now() { return std::chrono::steady_clock::now(); }
double on_clock(Time time) { return std::chrono::duration<double>(time - start).count(); }

void note_span(Span::Kind kind, const std::string& what, bool is_replay, Time began,
               std::span<const Part> parts, bool has_failed) {
  const Duration taken = now() - began;
  if (taken < kShortestSpan || printer == nullptr) return;
  Span span{kind,
            what,
            is_replay,
            has_failed,
            on_clock(began),
            std::chrono::duration<float>(taken).count()};
  span.sum_up(parts, began);
  printer(lines_of(span, unix_start));
}

}  // namespace

void begin_recording(void (*print)(const std::string&)) {
  start = now();
  unix_start =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
  printer = print;
}

Subject::Subject(const std::string& name, bool replays)
    : what(name), is_replay(replays), outer_(std::exchange(subject, this)) {}

Subject::~Subject() { subject = outer_; }

void note_launch(Time began, std::span<const Part> parts, bool has_failed) {
  if (subject != nullptr)
    note_span(Span::Kind::kLoop, subject->what, subject->is_replay, began, parts, has_failed);
}

void note_save(const std::string& step, Time began, std::span<const Part> parts, bool has_failed) {
  note_span(Span::Kind::kSave, step, false, began, parts, has_failed);
}

void note_setback(std::string_view cause, const Status& fault, std::optional<NodeId> node,
                  Duration lost) {
  const Setback setback{on_clock(now()), std::chrono::duration<float>(lost).count(), node,
                        std::string(cause), fault.message.substr(0, fault.message.find('\n'))};
  if (printer != nullptr) printer(lines_of(setback, unix_start));
}

}  // namespace tarn::history
