#include "history/foresight.hpp"

#include <algorithm>

namespace tarn::history {

using Kind = Access::Kind;

Foresight::Foresight(std::span<const Window> windows) : windows_(windows), placed_(windows.size()) {
  absl::flat_hash_map<Holding, int> assignments;
  for (std::size_t position = 0; position < windows.size(); ++position) {
    set_placed(position, false);
    // What the operation has added to each cell so far, or nothing once it has assigned it.
    absl::flat_hash_map<Cell, std::optional<Value>> added;
    for (const Access& access : windows[position].operation->accesses) {
      std::optional<Value>& sum = added.try_emplace(access.cell, 0).first->second;
      if (access.kind == Kind::kWrite || access.kind == Kind::kExchange) {
        assignments[{access.cell, access.value}] += access.value == 0 ? 2 : 1;
        sum.reset();
      } else if (sum && access.kind == Kind::kAdd) {
        *sum += access.value;
      } else if (sum && access.kind == Kind::kRead && windows[position].latest != kNever) {
        readers_[{access.cell, access.value - *sum}].push_back(position);
      }
    }
  }
  for (const auto& [holding, count] : assignments) {
    if (count == 1) continue;
    readers_.erase(holding);
    recurring_.insert(holding.first);
  }
}

void Foresight::set_placed(std::size_t position, bool placed) {
  placed_[position] = placed;
  const Window& window = windows_[position];
  for (const Access& access : window.operation->accesses) {
    if (!access.changes()) continue;
    auto& [opening, closing] = changes_[access.cell];
    if (placed) {
      opening.erase({window.earliest, position});
      closing.erase({window.latest, position});
    } else {
      opening.emplace(window.earliest, position);
      if (access.kind != Kind::kExchange) closing.emplace(window.latest, position);
    }
  }
}

bool Foresight::is_unrivalled(std::size_t position) const {
  const Window& window = windows_[position];
  absl::flat_hash_set<Cell> read;
  for (const Access& access : window.operation->accesses) {
    if (access.kind == Kind::kRead) read.insert(access.cell);
    if (access.changes() && recurring_.contains(access.cell)) return false;
    if (!access.changes() || read.contains(access.cell)) continue;
    for (const auto& [earliest, rival] : changes_.at(access.cell).opening) {
      if (earliest > window.latest) break;
      if (rival != position) return false;
    }
  }
  return window.latest != kNever;
}

// A reader that no order could put beside this change wants a value that comes round again.
bool Foresight::dooms(std::size_t position, Cell cell, Value before, Value after) const {
  if (before == after) return false;
  const Instant latest = windows_[position].latest;
  if (last_reader({cell, before}, latest)) return true;
  const auto& closing = changes_.at(cell).closing;
  const auto successor = std::ranges::find_if(
      closing, [&](const auto& change) { return windows_[change.second].earliest > latest; });
  if (successor == closing.begin()) return false;
  const std::optional<Instant> reader =
      last_reader({cell, after}, successor == closing.end() ? kNever : successor->first);
  return reader && closing.begin()->first < *reader;
}

std::optional<Instant> Foresight::last_reader(Holding holding, Instant limit) const {
  const auto found = readers_.find(holding);
  if (found == readers_.end()) return std::nullopt;
  const auto last = std::find_if(found->second.rbegin(), found->second.rend(), [&](std::size_t k) {
    return !placed_[k] && windows_[k].earliest <= limit;
  });
  if (last == found->second.rend()) return std::nullopt;
  return windows_[*last].earliest;
}

}  // namespace tarn::history
