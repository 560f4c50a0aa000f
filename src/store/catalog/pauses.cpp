#include "store/catalog/pauses.hpp"

#include "store/catalog/gather.hpp"

namespace tarn::catalog {
namespace {

constexpr int kMostForEachUser = 256;

std::optional<ArrayId> array_changed_by(const Edit& edit, const Directory& directory) {
  if (const auto* amend = std::get_if<Amend>(&edit); amend != nullptr) {
    if (amend->decider || !amend->changes.empty()) return amend->array;
  } else if (const auto* change = std::get_if<SetAttributes>(&edit)) {
    if (const Result<ArrayInfo> array = directory.open(change->name, {}); array.ok())
      return array->id;
  }
  return std::nullopt;
}

}  // namespace

void Pauses::set(const Pause& pause, const std::string& user, const Directory& directory) {
  const auto is_same = [&](const Held& held) {
    return held.user == user && held.pause.token == pause.token;
  };
  if (pause.kind == Pause::Kind::kAll ? !user.empty() : pause.arrays.empty()) return end(is_same);
  if (pause.token == 0 || std::ranges::count(held_, user, &Held::user) >= kMostForEachUser) return;
  Pause allowed{.token = pause.token, .kind = pause.kind};
  for (const auto& [array, name] : directory.names_of(pause.arrays, user)) {
    allowed.arrays.insert(array);
    if (!user.empty() && directory.find(array)->owner != user) allowed.kind = Pause::Kind::kBrief;
  }
  const bool is_kept = allowed.kind == Pause::Kind::kKept;
  const auto same = std::ranges::find_if(held_, is_same);
  if (allowed.kind == Pause::Kind::kAll && same != held_.end()) {
    same->serial = ++serials_;
  } else {
    held_.insert(is_kept ? same : held_.end(), {user, std::move(allowed), ++serials_});
  }
  scheduler_.after(Pause::kLongest, [this, serial = serials_] {
    end([=](const Held& held) { return held.serial == serial; });
  });
}

bool Pauses::is_behind(const Pause& pause, const std::string& user) const {
  const auto is_asked = [&](ArrayId array) { return pause.arrays.contains(array); };
  for (const Held& held : held_) {
    if (held.user == user && held.pause.token == pause.token) break;
    if (held.pause.kind == Pause::Kind::kKept && std::ranges::any_of(held.pause.arrays, is_asked))
      return true;
  }
  return false;
}

void Pauses::await(const Edit& edit, const std::string& user, const Directory& directory,
                   Task then) {
  // A backup's snapshot would wait for a step's prepared writes.
  if (held_.empty() || std::holds_alternative<ChangeMembers>(edit) ||
      std::holds_alternative<SaveStep>(edit))
    return then();
  const std::optional<ArrayId> array = array_changed_by(edit, directory);
  const auto* amend = std::get_if<Amend>(&edit);
  std::vector<Held*> older;
  for (Held& held : held_) {
    if (amend != nullptr && held.user == user && held.pause.token == amend->pause) break;
    if (held.pause.kind == Pause::Kind::kAll || (array && held.pause.arrays.contains(*array)))
      older.push_back(&held);
  }
  const auto one_ended =
      gather(older.size() + 1, [then = std::move(then)](const Status&) { then(); });
  for (Held* held : older) held->waiting.push_back(one_ended);
  one_ended({});
}

void Pauses::end(const std::function<bool(const Held&)>& is_over) {
  std::list<Held> ended;
  for (auto next = held_.begin(); next != held_.end();) {
    const auto held = next++;
    if (is_over(*held)) ended.splice(ended.end(), held_, held);
  }
  for (const Held& held : ended)
    for (const auto& one_ended : held.waiting) one_ended({});
}

}  // namespace tarn::catalog
