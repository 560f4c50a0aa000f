// The visitors of one message: iterations that were sent here, to the block that they need first.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "worker/cursor.hpp"

namespace tarn::worker {

class Party {
 public:
  using Reply = std::function<void(RunVisits::Reply)>;

  // The visits must fit the launch. `reply` is called once, on any thread; if the party is dropped,
  // it says why the launch was given up. A party with none is a *sample*, whose writes are dropped.
  Party(std::shared_ptr<Launch> launch, RunVisits visits, Reply reply);
  Party(const Party&) = delete;
  ~Party();

  static bool fits(const Launch& launch, const RunVisits& visits);
  static bool fits(const Launch& launch, const RunVisits& visits, const RunVisits::Reply& reply);

  const RunVisits& visits() const { return visits_; }
  bool is_sample() const { return is_sample_; }
  // Its holders are the visitors that have not ended.
  OpenPiece& piece() { return piece_; }

  // Sets Context::index and Context::targets for a visitor, and gives its row.
  detail::Row enter(Index position) {
    const RunVisits::Visitor visitor = visits_.visitor(position);
    const detail::Stretch& source = sources_[visitor.source()];
    const Point4& index = set_index(source.lattice, source.begin + visitor.position());
    Index shift = position;
    for (int a = 0; a < kMaxRank; ++a) shift -= index[a] * strides_[a];
    for (const Column& column : inlined_columns())
      targets_[column.slot] = {
          reinterpret_cast<std::uintptr_t>(column.values.data()) + shift * column.element_size,
          reinterpret_cast<std::uintptr_t>(column.marks.data()) + shift};
    detail::context.targets = targets_.data();
    return {index[3], 1, 1, results_.data() + position * value_size_};
  }

  // Where a visitor keeps its own element of an array, if that goes back with the reply.
  OwnElement own_element(const workspace::OpenArray& array, Index position, bool create);
  void forget_own_elements(Index position);

  // Takes the elements and results of `count` visitors that were passed on, from `first` in the
  // reply to `position` here.
  void take_back(const RunVisits::Reply& reply, Index first, Index position, Index count);
  void reply(Outcome outcome);

 private:
  struct Column {
    Slot slot = 0;
    std::size_t element_size = 0;
    MutableBuffer values;
    MutableBuffer marks;
  };

  Column* column_of(const workspace::OpenArray& array, bool create);
  std::span<const Column> inlined_columns() const { return {columns_.data(), inlined_}; }

  const std::shared_ptr<Launch> launch_;
  const RunVisits visits_;
  Reply reply_;
  const bool is_sample_ = !reply_;
  const std::size_t value_size_;
  const MutableBuffer results_;
  OpenPiece piece_;
  std::vector<detail::Stretch> sources_;
  Point4 strides_{};
  std::vector<detail::Target> targets_;
  std::vector<Column> columns_;
  std::size_t inlined_ = 0;  // All of them, unless the loop is cyclic.
};

}  // namespace tarn::worker
