#include "worker/execute/parts.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBatchParts = 512;
constexpr std::size_t kPartBatchBytes = std::size_t{256} << 10;
constexpr double kPartBatchWorkNs = 4e6;  // More would pile up unseen, and make the loop end late.
constexpr int kMostFetches = 12;          // For one call.
constexpr Index kReadAhead = 4;           // Times the distance of a read that was not foreseen.
constexpr double kMostElementsPerRead = 32;

// In the block's own coordinates, in which the call's element is at `anchor`.
FetchParts::BoxOfBlock box_for(const Part& part, const placement::Site& site, const Point4& anchor,
                               const Point4& block_extents) {
  FetchParts::BoxOfBlock box{};
  for (int a = 0; a < kMaxRank; ++a) {
    const auto [low, high] = site.reach.along(a);
    const auto [least, most] = part.touched.along(a);
    const Index first = std::max<Index>(anchor[a] + (least < low ? kReadAhead * least : low), 0);
    const Index last = anchor[a] + (most > high ? kReadAhead * most : high);
    box.first[a] = static_cast<std::uint32_t>(first);
    box.count[a] = static_cast<std::uint32_t>(std::min(last + 1, block_extents[a]) - first);
  }
  return box;
}

}  // namespace

const std::byte* Parts::fetch(Part& part, const placement::Site& site, const View& view,
                              const Point4& index) {
  const workspace::OpenArray& array = *view.array;
  if (part.fetches == kMostFetches || array.layout.is_cyclic() || !thread_.fibers().may_suspend())
    return nullptr;
  const BlockNumber block = array.layout.place_of(index).block;
  if (block != array.layout.place_of(part.anchor).block) return nullptr;
  Point4 anchor{};
  for (int a = 0; a < kMaxRank; ++a)
    anchor[a] = part.anchor[a] -
                static_cast<Index>(array.layout.axes()[a].block_extent.divide(part.anchor[a])) *
                    array.spec.layout.block[a];
  FetchParts::BoxOfBlock wanted = box_for(part, site, anchor, array.spec.layout.block);
  wanted.block = static_cast<std::uint32_t>(block);
  const Index elements = wanted.box().size();
  if (static_cast<double>(elements) >
      kMostElementsPerRead * std::max(site.reads.value(), static_cast<double>(part.reads)))
    return nullptr;

  const std::size_t bytes = elements * array.element_size;
  const std::optional<NodeId> home = thread_.reads().source_of_part(view, block);
  if (!home) {
    part.fetches = kMostFetches;
    part.bytes_fetched += bytes;
    return nullptr;
  }
  PartBatch& batch = batches_[{*home, part.slot}];
  batch.node = *home;
  batch.slot = part.slot;
  batch.parts.push_back(wanted);
  batch.offsets.push_back(std::exchange(batch.bytes, batch.bytes + bytes));
  batch.body_ns += site.body_ns.value();
  if (batch.parts.size() == kBatchParts || batch.bytes >= kPartBatchBytes ||
      batch.body_ns >= kPartBatchWorkNs)
    full_ = &batch;
  for (int a = 0; a < kMaxRank; ++a) {
    part.box.first[a] = part.anchor[a] - anchor[a] + wanted.first[a];
    part.box.extents[a] = wanted.count[a];
  }
  ++part.fetches;
  part.bytes_fetched += bytes;
  const auto* values = static_cast<const std::byte*>(thread_.fibers().suspend(batch.fibers));
  part.values.assign(values, values + bytes);
  return part.find(index, array.element_size);
}

// A batch that is not full waits for company while a reply is due.
bool Parts::send_all() {
  bool sent = false;
  for (auto& [key, batch] : batches_) {
    if (batch.parts.empty() || batch.requests > 0) continue;
    send(batch);
    sent = true;
  }
  return sent;
}

void Parts::send(PartBatch& batch) {
  const Buffer boxes = Buffer::copy_of(std::as_bytes(std::span(batch.parts)));
  const double load_ns = thread_.model().assign_parts(batch.node, batch.parts.size(), batch.bytes);
  const View& view = *thread_.launch().blocks().view(batch.slot);
  thread_.moved(view).elements_fetched += batch.bytes / view.array->element_size;
  batch.parts.clear();
  batch.body_ns = 0;
  ++batch.requests;
  thread_.replies().request<FetchParts>(
      batch.node, {thread_.launch().ref(), {{batch.slot, boxes}}},
      {std::move(batch.fibers), load_ns, boxes.size(), std::exchange(batch.bytes, 0)},
      [&batch, offsets = std::exchange(batch.offsets, {})](FetchParts::Reply& reply) {
        --batch.requests;
        return Answers{.values = std::move(reply.values.at(0)), .offsets = offsets};
      });
}

}  // namespace tarn::worker
