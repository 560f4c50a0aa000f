#include "worker/execute/ordered_values.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {

void OrderedValues::send(Index position, const std::byte* value) {
  if (groups_ == nullptr) groups_ = &thread_.launch().exchange().value_groups();
  const exchange::RecordType type = groups_->record_type(thread_.records().slot());
  groups_->put(thread_.record_outbox().add(type, groups_->group_of(position)), position, value);
}

bool OrderedValues::send_if_partial(const OpenPiece& piece) {
  const Launch& launch = thread_.launch();
  const detail::Stretch& iterations = piece.piece.iterations;
  if (!launch.kernel().ordered ||
      iterations.count == launch.pieces()->chunk(piece.piece.chunk).iterations.count)
    return false;
  const std::byte* values = piece.results.data();
  for (Index k = 0; k < iterations.count; ++k)
    send(iterations.begin + k, values + k * launch.kernel().value_size);
  return true;
}

void OrderedValues::receive(const exchange::Slice& slice) {
  Launch& launch = thread_.launch();
  const auto whole = launch.exchange().value_groups().add(slice.key.block, slice.runs);
  if (!whole.ok()) return launch.give_up(whole.status());
  for (const ValueGroups::Chunk& chunk : *whole)
    thread_.cursor().add_ended(launch.pieces()->chunk(chunk.number), chunk.values.data());
}

}  // namespace tarn::worker
