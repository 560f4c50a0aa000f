#include "worker/party.hpp"

#include <algorithm>

namespace tarn::worker {

Party::Party(std::shared_ptr<Launch> launch, RunVisits visits, Reply reply)
    : launch_(std::move(launch)),
      visits_(std::move(visits)),
      reply_(std::move(reply)),
      value_size_(launch_->kernel().value_size),
      results_(visits_.count() * value_size_),
      piece_{.holders = visits_.count(), .party = this},
      targets_(launch_->message().slots) {
  const Pieces& pieces = *launch_->pieces();
  for (const std::uint64_t source : visits_.sources)
    sources_.push_back(pieces.whole(source)->iterations);
  for (int a = 0; a < kMaxRank; ++a) strides_[a] = pieces.layout().axes()[a].element_stride;
}

Party::~Party() {
  if (reply_) reply_({.outcome = launch_->why_over()});
}

bool Party::fits(const Launch& launch, const RunVisits& visits) {
  const View* view = launch.view(visits.slot);
  if (view == nullptr || launch.pieces() == nullptr || launch.sweeps() != nullptr) return false;
  std::vector<Index> sizes;
  for (const std::uint64_t source : visits.sources) {
    const std::optional<Piece> piece = launch.pieces()->whole(source);
    if (!piece) return false;
    sizes.push_back(piece->iterations.count);
  }
  Index count = 0;
  for (Index k = 0; k < visits.stop_count(); ++k) {
    const RunVisits::Stop stop = visits.stop(k);
    if (stop.block >= view->array->layout.block_count() || stop.count == 0) return false;
    count += stop.count;
  }
  bool fits = count == visits.count() && count > 0;
  for (Index k = 0; fits && k < count; ++k) {
    const RunVisits::Visitor visitor = visits.visitor(k);
    fits = visitor.source() < sizes.size() && visitor.position() < sizes[visitor.source()];
  }
  return fits;
}

bool Party::fits(const Launch& launch, const RunVisits& visits, const RunVisits::Reply& reply) {
  const auto count = static_cast<std::size_t>(visits.count());
  return reply.results.size() == count * launch.kernel().value_size &&
         std::ranges::all_of(reply.columns, [&](const RunVisits::Column& column) {
           const View* view = launch.view(column.slot);
           return visits.returns_elements && view != nullptr &&
                  view->array->spec.layout == launch.pieces()->layout().spec() &&
                  column.values.size() == count * view->array->element_size &&
                  (column.marks.empty() || column.marks.size() == count);
         });
}

Party::Column* Party::column_of(const workspace::OpenArray& array, bool create) {
  const auto found = std::ranges::find(columns_, array.spec.slot, &Column::slot);
  if (found != columns_.end()) return &*found;
  const layout::Layout& loop = launch_->pieces()->layout();
  if (!create || !visits_.returns_elements || array.spec.layout != loop.spec()) return nullptr;
  const auto count = static_cast<std::size_t>(visits_.count());
  columns_.push_back({array.spec.slot, array.element_size,
                      MutableBuffer(count * array.element_size), MutableBuffer(count)});
  std::ranges::fill(columns_.back().marks.bytes(), std::byte{0});
  if (!loop.is_cyclic()) ++inlined_;
  return &columns_.back();
}

OwnElement Party::own_element(const workspace::OpenArray& array, Index position, bool create) {
  const Column* column = column_of(array, create);
  if (column == nullptr) return {};
  return {column->values.data() + position * column->element_size,
          reinterpret_cast<detail::Mark*>(column->marks.data()) + position};
}

void Party::take_back(const RunVisits::Reply& reply, Index first, Index position, Index count) {
  const auto copy = [&](const Buffer& from, const MutableBuffer& to, std::size_t size) {
    std::copy_n(from.data() + first * size, count * size, to.data() + position * size);
  };
  copy(reply.results, results_, value_size_);
  for (const RunVisits::Column& given : reply.columns) {
    const Column& column = *column_of(*launch_->view(given.slot)->array, true);
    copy(given.values, column.values, column.element_size);
    given.marks.empty() ? void(std::fill_n(column.marks.data() + position, count, std::byte{1}))
                        : copy(given.marks, column.marks, 1);
  }
}

void Party::forget_own_elements(Index position) {
  for (const Column& column : columns_) column.marks.data()[position] = std::byte{0};
}

void Party::reply(Outcome outcome) {
  RunVisits::Reply reply{.results = results_.freeze(),
                         .lowest_failure = launch_->lowest_failure(),
                         .outcome = std::move(outcome)};
  for (const Column& column : columns_) {
    const bool is_full = std::memchr(column.marks.data(), 0, column.marks.size()) == nullptr;
    reply.columns.push_back(
        {column.slot, column.values.freeze(), is_full ? Buffer() : column.marks.freeze()});
  }
  if (reply_) std::exchange(reply_, nullptr)(std::move(reply));
}

}  // namespace tarn::worker
