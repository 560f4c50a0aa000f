#include "worker/workspace/own_runs.hpp"

#include <limits>

namespace tarn::workspace {
namespace {

// So that whoever bounds an iteration's writes has a look now and then.
constexpr Index kMostExtendedUnseen = 4096;

}  // namespace

// The newest run keeps its direction, as the next iteration will probably take the same.
void OwnRuns::begin(const OpenArray& array) {
  array_ = &array;
  slot_ = array.spec.slot;
  element_size_ = static_cast<std::uint32_t>(array.element_size);
  newest_.start = 0;
  newest_.count = most_in_newest_ = 0;
  older_.clear();
  low_.fill(std::numeric_limits<Index>::max());
  high_.fill(-1);
}

void OwnRuns::assign(const Point4& index, Bits value) {
  if (newest_.count == 0 || index != next_) {
    if (std::byte* earlier = can_find(index) ? find(index) : nullptr)
      return array_->store(earlier, 0, value);
    if (!turn_to(index)) start_run(index);
  }
  next_ = index;
  make_room(1);
  const bool is_added = extend(index, value);
  TARN_CHECK(is_added);
}

void OwnRuns::assign(const Line& line, const std::byte* values) {
  start_run(line.first);
  newest_.axis = line.axis;
  newest_.step = 1;
  make_room(line.count);
  std::memcpy(end_, values, line.count * element_size_);
  newest_.count = most_in_newest_ = line.count;
  next_ = line.first;
  next_[line.axis] += line.count;
}

std::byte* OwnRuns::find_in_older(const Point4& index) {
  for (std::size_t k = older_.size(); k-- > 0;)
    if (std::byte* value = find_in(older_[k], index)) return value;
  return nullptr;
}

// A run's second element gives it its direction.
bool OwnRuns::turn_to(const Point4& index) {
  if (newest_.count != 1) return false;
  Index distance = 0;
  int axis = 0;
  for (int a = 0; a < kMaxRank; ++a) {
    distance += std::abs(index[a] - newest_.first[a]);
    if (index[a] != newest_.first[a]) axis = a;
  }
  if (distance != 1) return false;
  newest_.axis = axis;
  newest_.step = index[axis] - newest_.first[axis];
  return true;
}

void OwnRuns::start_run(const Point4& first) {
  if (newest_.count > 0) {
    older_.push_back(newest_);
    Point4 last = newest_.first;
    last[newest_.axis] += (newest_.count - 1) * newest_.step;
    for (int a = 0; a < kMaxRank; ++a) {
      low_[a] = std::min({low_[a], newest_.first[a], last[a]});
      high_[a] = std::max({high_[a], newest_.first[a], last[a]});
    }
  }
  newest_ = {first, newest_.axis, newest_.step, 0, count()};
}

// extend() stores a whole Bits, and doesn't look at the array's bounds.
void OwnRuns::make_room(Index more) {
  const std::size_t needed = (count() + more) * element_size_ + sizeof(Bits);
  if (needed > values_.size()) values_.resize(std::max(needed, 2 * values_.size()));
  end_ = value_at(count());
  const auto spare = static_cast<Index>((values_.size() - sizeof(Bits)) / element_size_ - count());
  const Index first = newest_.first[newest_.axis];
  most_in_newest_ =
      std::min(newest_.count + std::min(spare, kMostExtendedUnseen),
               newest_.step > 0 ? array_->spec.layout.extents[newest_.axis] - first : first + 1);
}

Line OwnRuns::ascending(const Run& run) {
  Line line{run.first, run.axis, run.count};
  if (run.step > 0) return line;
  line.first[run.axis] -= run.count - 1;
  for (std::size_t low = run.start, high = low + run.count - 1; low < high; ++low, --high) {
    const Bits value = array_->load(value_at(low), 0);
    array_->store(value_at(low), 0, array_->load(value_at(high), 0));
    array_->store(value_at(high), 0, value);
  }
  return line;
}

}  // namespace tarn::workspace
