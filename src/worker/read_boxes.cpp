#include "worker/read_boxes.hpp"

#include "worker/launch/block_transfer.hpp"

namespace tarn::worker {
namespace {

struct Reading {
  std::shared_ptr<const workspace::Snapshot> snapshot;
  std::unique_ptr<workspace::BlockSource> source;
  ReadBoxes request;
  ReadBoxes::Reply reply{};
  Status status{};

  // Returns false, if `at_once`, on coming to a block that is not in memory.
  bool advance(bool at_once) {
    while (reply.size() < request.boxes.size() && status.ok()) {
      const BlockBox& box = request.boxes[reply.size()];
      const workspace::BlockKey key{request.slot, box.block};
      const Result<Buffer> block = at_once ? source->read_at_once(key) : source->read(key);
      status = block.status();
      if (!block.ok()) break;
      if (block->empty()) return false;
      reply.push_back(part_of(*snapshot->array(request.slot), *block, box.lattice()));
    }
    return true;
  }

  Result<ReadBoxes::Reply> result() {
    if (!status.ok()) return status;
    return std::move(reply);
  }
};

}  // namespace

void read_boxes(Scheduler& loop, std::shared_ptr<const workspace::Snapshot> snapshot,
                std::unique_ptr<workspace::BlockSource> source, ReadBoxes request,
                Done<ReadBoxes::Reply> done) {
  const workspace::OpenArray* array = snapshot->array(request.slot);
  const auto is_there = [&](const BlockBox& box) {
    return box.block < array->layout.block_count() && array->has_box(box.first, box.count) &&
           snapshot->index_of(array->layout.group_of(box.block));
  };
  if (array == nullptr || !std::ranges::all_of(request.boxes, is_there))
    return done(fault(Code::kInvalid, "a worker was asked for elements that no array has"));
  const auto reading = std::make_shared<Reading>(
      Reading{std::move(snapshot), std::move(source), std::move(request)});
  if (reading->advance(true)) return done(reading->result());
  loop.offload([reading] { reading->advance(false); },
               [reading, done = std::move(done)] { done(reading->result()); });
}

}  // namespace tarn::worker
