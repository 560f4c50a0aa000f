// A depth-first search that places each operation as late as it can. At every step the operation
// whose window closes first is *urgent*, and only those that could matter to it are tried before
// it. Positions that were reached before are not searched again.
#include "history/order_search.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "history/foresight.hpp"

namespace tarn::history {

namespace {

constexpr std::size_t kMaxDeadEnds = 5'000'000;

using Position = std::size_t;  // In the windows, sorted by `earliest`.

std::uint64_t fingerprint(std::uint64_t kind, std::uint64_t key, std::uint64_t value) {
  const std::array words{kind, key, value};
  return XXH3_64bits(words.data(), sizeof words);
}

bool contradicts(const Access& access, Value held) {
  return !access.changes() && (access.kind == Access::Kind::kRead) != (held == access.value);
}

// The cells' values, with a way back.
class Cells {
 public:
  Value at(Cell cell) const {
    const auto found = values_.find(cell);
    return found == values_.end() ? 0 : found->second;
  }
  std::uint64_t hash() const { return hash_; }
  std::size_t mark() const { return undo_.size(); }

  // Gives false, and changes nothing, if one of the operation's reads is contradicted.
  bool apply(const Operation& operation) {
    const std::size_t start = mark();
    for (const Access& access : operation.accesses) {
      const Value held = at(access.cell);
      if (contradicts(access, held)) {
        roll_back(start);
        return false;
      }
      if (!access.changes()) continue;
      undo_.emplace_back(access.cell, held);
      set(access.cell, access.after(held));
    }
    return true;
  }

  // Whether `test(cell, before, after)` holds for a cell that has changed since `mark`.
  template <class Test>
  bool any_change_since(std::size_t mark, Test test) const {
    absl::flat_hash_set<Cell> seen;
    return std::ranges::any_of(std::span(undo_).subspan(mark), [&](const auto& old) {
      return seen.insert(old.first).second && test(old.first, old.second, at(old.first));
    });
  }

  void roll_back(std::size_t mark) {
    for (; undo_.size() > mark; undo_.pop_back()) set(undo_.back().first, undo_.back().second);
  }

 private:
  void set(Cell cell, Value value) {
    hash_ ^=
        fingerprint(0, cell, std::exchange(values_[cell], value)) ^ fingerprint(0, cell, value);
  }

  absl::flat_hash_map<Cell, Value> values_;
  std::vector<std::pair<Cell, Value>> undo_;
  std::uint64_t hash_ = 0;
};

class Search {
 public:
  Search(std::vector<Window> windows, bool guessing) : windows_(std::move(windows)) {
    std::ranges::stable_sort(windows_, {}, &Window::earliest);
    for (Position i = 0; i < windows_.size(); ++i) unplaced_.insert(unplaced_.end(), i);
    if (guessing) foresight_.emplace(windows_);
  }

  SearchResult run() {
    std::size_t dead_ends = 0;
    while (open_step()) {
      while (!take_next_choice()) {
        steps_.pop_back();
        if (steps_.empty()) return failure(SearchResult::Verdict::kImpossible);
        if (++dead_ends > kMaxDeadEnds) return failure(SearchResult::Verdict::kGaveUp);
        unplace(steps_.back());
      }
    }
    SearchResult found;
    for (const Step& step : steps_) found.order.push_back(windows_[step.choices[step.tried - 1]]);
    return found;
  }

 private:
  struct Step {
    std::vector<Position> choices;
    std::size_t tried = 0;
    std::size_t mark = 0;
  };

  const std::vector<Access>& accesses(Position i) const { return windows_[i].operation->accesses; }

  // Those that may come next, the urgent one first.
  std::vector<Position> open_windows() const {
    std::vector<Position> open;
    Instant closes = kNever;
    for (const Position i : unplaced_) {
      if (windows_[i].earliest > closes) break;
      closes = std::min(closes, windows_[i].latest);
      open.push_back(i);
    }
    std::ranges::stable_sort(open, {}, [&](Position i) { return windows_[i].latest; });
    return open;
  }

  // Gives false once every operation that must take effect has.
  bool open_step() {
    const std::vector<Position> open = open_windows();
    if (open.empty() || windows_[open[0]].latest == kNever) return false;
    steps_.push_back({choices_among(open), 0, cells_.mark()});
    return true;
  }

  std::vector<Position> choices_among(const std::vector<Position>& open) {
    // Placing a reader that is satisfied now can't rule out any order.
    for (const Position i : open) {
      if (std::ranges::none_of(accesses(i), &Access::changes) &&
          cells_.apply(*windows_[i].operation)) {
        return {i};
      }
    }
    for (const Position i : open) {
      if (is_forced(i)) return {i};
    }
    std::vector<Position> choices = entangled_with_urgent(open);
    const std::vector<Access> disputed = disputed_by(choices);
    if (windows_[open[0]].latest > furthest_ || failure_.stuck == nullptr) {
      furthest_ = windows_[open[0]].latest;
      failure_ = {SearchResult::Verdict::kImpossible, windows_[open[0]].operation, disputed};
    }
    drop_useless(choices, disputed);
    return choices;
  }

  // By the guess, an operation that fits now and has no rival may as well be placed now.
  bool is_forced(Position i) {
    const std::size_t mark = cells_.mark();
    if (!foresight_ || !foresight_->is_unrivalled(i) || !cells_.apply(*windows_[i].operation)) {
      return false;
    }
    foresight_->set_placed(i, true);
    const bool doomed = is_doomed(i, mark);
    foresight_->set_placed(i, false);
    cells_.roll_back(mark);
    return !doomed;
  }

  // The rest commute with all of these, so they may as well come later.
  std::vector<Position> entangled_with_urgent(std::vector<Position> open) const {
    std::vector<Position> entangled;
    absl::flat_hash_set<Cell> touched;
    const auto joins = [&](Position i) {
      const auto is_touched = [&](const Access& access) { return touched.contains(access.cell); };
      if (!entangled.empty() && std::ranges::none_of(accesses(i), is_touched)) return false;
      entangled.push_back(i);
      for (const Access& access : accesses(i)) touched.insert(access.cell);
      return true;
    };
    while (std::erase_if(open, joins) > 0) {
    }
    return entangled;
  }

  // The present value of each cell that one of `readers` saw otherwise.
  std::vector<Access> disputed_by(const std::vector<Position>& readers) const {
    std::vector<Access> disputed;
    for (const Position i : readers) {
      for (const Access& access : accesses(i)) {
        const Value held = cells_.at(access.cell);
        if (contradicts(access, held)) disputed.push_back(read(access.cell, held));
      }
    }
    return disputed;
  }

  bool is_optional_on_one_cell(Position i) const {
    const auto in_cell = [&](const Access& access) { return access.cell == accesses(i)[0].cell; };
    return windows_[i].latest == kNever && std::ranges::all_of(accesses(i), in_cell);
  }

  // An operation on one cell that need not happen is of use now only if another disputes that cell
  // or is about to change it in a way that depends on its value.
  void drop_useless(std::vector<Position>& choices, const std::vector<Access>& disputed) const {
    absl::flat_hash_set<Cell> wanted;
    for (const Access& access : disputed) wanted.insert(access.cell);
    for (const Position i : choices) {
      if (is_optional_on_one_cell(i)) continue;
      for (const Access& access : accesses(i)) {
        if (access.changes() && access.kind != Access::Kind::kWrite) wanted.insert(access.cell);
      }
    }
    std::erase_if(choices, [&](Position i) {
      return is_optional_on_one_cell(i) && !wanted.contains(accesses(i)[0].cell);
    });
  }

  bool take_next_choice() {
    Step& step = steps_.back();
    while (step.tried < step.choices.size()) {
      const Position i = step.choices[step.tried++];
      if (!cells_.apply(*windows_[i].operation)) continue;
      unplaced_.erase(i);
      placed_hash_ ^= fingerprint(1, i, 0);
      if (foresight_) foresight_->set_placed(i, true);
      if (!is_doomed(i, step.mark) && reached_.insert(placed_hash_ ^ cells_.hash()).second)
        return true;
      unplace(step);
    }
    return false;
  }

  bool is_doomed(Position i, std::size_t mark) const {
    return foresight_ && cells_.any_change_since(
                             mark, [&](auto... change) { return foresight_->dooms(i, change...); });
  }

  void unplace(const Step& step) {
    const Position i = step.choices[step.tried - 1];
    cells_.roll_back(step.mark);
    unplaced_.insert(i);
    if (foresight_) foresight_->set_placed(i, false);
    placed_hash_ ^= fingerprint(1, i, 0);
  }

  SearchResult failure(SearchResult::Verdict verdict) {
    failure_.verdict = verdict;
    return failure_;
  }

  std::vector<Window> windows_;
  std::set<Position> unplaced_;
  std::uint64_t placed_hash_ = 0;
  Cells cells_;
  std::optional<Foresight> foresight_;
  std::vector<Step> steps_;
  absl::flat_hash_set<std::uint64_t> reached_;
  Instant furthest_ = 0;
  SearchResult failure_;
};

}  // namespace

SearchResult search_for_order(std::vector<Window> windows) {
  // An order that is found by guessing is still an order. Only a plain search can rule all out.
  SearchResult guess = Search(windows, true).run();
  if (guess.verdict == SearchResult::Verdict::kOrdered) return guess;
  SearchResult plain = Search(std::move(windows), false).run();
  if (plain.verdict != SearchResult::Verdict::kGaveUp) return plain;
  guess.verdict = plain.verdict;  // It has probably got nearer to the trouble.
  return guess;
}

}  // namespace tarn::history
