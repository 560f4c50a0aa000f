#include "caller/resident/logged_writes.hpp"

#include <absl/cleanup/cleanup.h>

#include <ranges>

namespace tarn::resident {
namespace {

using flat::Entry;

constexpr std::size_t kEntriesWorthSharing = 1500;
constexpr std::size_t kEntriesAhead = 12;

struct Logged {
  explicit Logged(const Entry& entry)
      : adds((static_cast<Bits>(entry.key) & 1) != 0),
        window(static_cast<Bits>(entry.key) / 2 % flat::kWindows),
        block(static_cast<Bits>(entry.key) % (1 << Entry::kPlaceShift) >> Entry::kBlockShift),
        position(static_cast<Index>(static_cast<Bits>(entry.key) >> Entry::kPlaceShift)),
        bits(static_cast<Bits>(entry.bits)) {}

  bool adds;
  Slot window;
  BlockNumber block;
  Index position;
  Bits bits;
};

// Gives what the rounded sum has lost, or NaN if it is not finite.
double add_to(double& sum, double term) {
  const double old = sum, rounded = sum = old + term, part = rounded - old;
  return (old - (rounded - part)) + (term - part);
}

// The exact sums of floats with their terms. An element's place in the draft holds the number of
// its sum, if that sum says that it is this element's.
class alignas(128) FloatSums {
 public:
  void add(const Copy& copy, const Logged& write) {
    std::byte* const element = copy.at(write.position);
    const bool is_narrow = copy.array->element_size == sizeof(float);
    auto& number = *reinterpret_cast<std::uint32_t*>(copy.draft.data() + (element - copy.at(0)));
    if (number >= sums_.size() || sums_[number].element != element) {
      number = sums_.size();
      const double old =
          is_narrow ? *reinterpret_cast<float*>(element) : *reinterpret_cast<double*>(element);
      sums_.push_back({element, old, 0, is_narrow});
    }
    Sum& sum = sums_[number];
    double high = sum.high, low = sum.low;
    if (add_to(low, add_to(high, detail::from_bits<double>(write.bits))) == 0) [[likely]] {
      sum.high = high, sum.low = low;
    } else {
      sum.has_rest = true;
      workspace::merge_term(ElementType::float64, rests_[number], term_of(write.bits));
    }
  }

  void apply() {
    for (std::uint32_t number = 0; number < sums_.size(); ++number) {
      const auto [element, high, low, is_narrow, has_rest] = sums_[number];
      if (!has_rest && !is_narrow) {
        *reinterpret_cast<double*>(element) = low == 0 ? high : high + low;
      } else if (!has_rest && low == 0) {
        *reinterpret_cast<float*>(element) = static_cast<float>(high);
      } else {
        workspace::Terms terms = has_rest ? std::move(rests_[number]) : workspace::Terms();
        terms.push_back(term_of(detail::to_bits(high)));
        if (low != 0) terms.push_back(detail::to_bits(low));
        const Bits total =
            is_narrow ? workspace::add_terms(ElementType::float32, detail::to_bits(-0.0F), terms)
                      : workspace::add_terms(ElementType::float64, detail::to_bits(-0.0), terms);
        std::memcpy(element, &total, is_narrow ? sizeof(float) : sizeof(double));
      }
    }
  }

  void clear() {
    sums_.clear();
    rests_.clear();
  }

 private:
  struct Sum {
    std::byte* element;
    double high, low;
    bool is_narrow, has_rest = false;
  };

  static Bits term_of(Bits bits) { return workspace::term_of(ElementType::float64, bits); }

  std::vector<Sum> sums_;
  absl::flat_hash_map<std::uint32_t, workspace::Terms> rests_;  // What two doubles can't hold.
};

void apply_entries(const Copies& copies, std::span<const Entry> entries, FloatSums& sums) {
  for (std::size_t k = 0; k < entries.size(); ++k) {
    const Logged later(entries[std::min(k + kEntriesAhead, entries.size() - 1)]), write(entries[k]);
    copies[later.window]->prefetch(later.position);
    Copy& copy = *copies[write.window];
    copy.note(write.block, write.position, write.adds);
    if (write.adds && copy.is_float()) {
      sums.add(copy, write);
    } else {
      std::byte* const element = copy.at(write.position);
      copy.array->store(element, 0, write.bits + (write.adds ? copy.array->load(element, 0) : 0));
    }
  }
}

}  // namespace

void LoggedWrites::reset(std::size_t parts) {
  constexpr std::size_t kMostKept = 64 << 10;
  parts_.resize(parts);
  for (std::vector<Entry>& part : parts_)
    part.capacity() > kMostKept ? void(part = std::vector<Entry>()) : part.clear();
  assigned = added = count = 0;
  has_doubt_ = false;
}

// A part is a range of each array, so most writes near an iteration's own stay with its hand.
void LoggedWrites::add(const Copies& copies, std::span<const Entry> entries) {
  count += entries.size();
  Bits latest = ~Bits{0};
  std::vector<Entry>* part = nullptr;
  for (const Entry& entry : entries) {
    const Bits kind = static_cast<Bits>(entry.key) % (1 << Entry::kPlaceShift);
    if (std::exchange(latest, kind) != kind) {
      const Logged write(entry);
      const Copy& copy = *copies[write.window];
      (write.adds ? added : assigned) |= std::uint64_t{1} << write.window;
      has_doubt_ |=
          write.adds && copy.is_float() && copy.states[write.block] == BlockState::kUnknown;
      part = &parts_[write.block * parts_.size() / copy.states.size()];
    }
    part->push_back(entry);
  }
}

bool LoggedWrites::may_apply(const Copies& copies) const {
  return !has_doubt_ || std::ranges::all_of(parts_ | std::views::join, [&](const Entry& entry) {
    const Logged write(entry);
    return !write.adds || copies[write.window]->may_add(write.block, write.position);
  });
}

void LoggedWrites::apply(const Copies& copies, std::span<const LoggedWrites> all, Hands& hands) {
  static auto& sums = *new std::vector<FloatSums>(hands.size());  // Their memory is used again.
  std::size_t total = 0;
  for (const LoggedWrites& writes : all) total += writes.count;
  hands.share_out(std::ssize(all.front().parts_), total >= kEntriesWorthSharing, [&](Index part) {
    const absl::Cleanup clear = [&] { sums[part].clear(); };
    for (const LoggedWrites& writes : all) apply_entries(copies, writes.parts_[part], sums[part]);
    sums[part].apply();
  });
}

}  // namespace tarn::resident
