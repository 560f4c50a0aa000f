#include "caller/history/recorder.hpp"

#include "caller/history/keeper.hpp"

namespace tarn::history {
namespace {

constinit thread_local const Subject* subject = nullptr;
constinit Keeper* keeper = nullptr;

}  // namespace

void begin_recording(Surroundings surroundings) { keeper = new Keeper(std::move(surroundings)); }

void end_recording() { keeper->end(); }

Subject::Subject(const std::string& name, bool replays)
    : what(name), is_replay(replays), outer_(std::exchange(subject, this)) {
  if (keeper != nullptr) keeper->open(*this);
}

Subject::~Subject() {
  if (keeper != nullptr) keeper->close(*this);
  subject = outer_;
}

void note_launch(Time began, std::span<const Part> parts, bool has_failed) {
  if (keeper != nullptr && subject != nullptr)
    keeper->note(Span::Kind::kLoop, subject->what, subject->is_replay, began, parts, has_failed);
}

void note_save(const std::string& step, Time began, std::span<const Part> parts, bool has_failed) {
  if (keeper != nullptr) keeper->note(Span::Kind::kSave, step, false, began, parts, has_failed);
}

void note_setback(std::string_view cause, const Status& fault, std::optional<NodeId> node,
                  Duration lost) {
  if (keeper == nullptr) return;
  keeper->note({0, std::chrono::duration<float>(lost).count(), node, std::string(cause),
                fault.message.substr(0, fault.message.find('\n'))});
}

}  // namespace tarn::history
