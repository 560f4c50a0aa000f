// One try of the caller's own reads and writes in a workspace.
#pragma once

#include "caller/loops/worker_group.hpp"
#include "worker/read_boxes.hpp"

namespace tarn::loops {

using Boxes = std::vector<worker::BlockBox>;
using TakeBox = std::function<void(const worker::BlockBox&, Bytes)>;

// Gives each box's elements, packed, to `take`, on the loop's thread and in any order.
worker::Outcome fetch_boxes(WorkerGroup& workers, Slot slot, const Boxes& boxes,
                            const TakeBox& take);

worker::Outcome send_writes(WorkerGroup& workers, const Operation::Writes& writes,
                            std::uint32_t step);
worker::Outcome send_sums(WorkerGroup& workers, const Operation::Sums& sums, std::uint32_t step);

}  // namespace tarn::loops
