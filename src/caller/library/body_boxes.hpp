// Whole boxes of arrays, for a body that hands its work to another process. Its thread waits for
// each call, so its iteration is never suspended.
#pragma once

#include <functional>
#include <span>

#include "base/ids.hpp"
#include "tarn/detail/context.hpp"

namespace tarn::workspace {
struct OpenArray;
struct BlockWrites;
}  // namespace tarn::workspace

namespace tarn::library {

// What these calls throw once the launch has been given up.
struct LaunchIsOver {};
// Runs all of an iteration that uses them. It shares no variable, so it is not watched for hanging.
void run_apart(const std::function<void()>& iteration);
void stop_if_launch_is_over();

// The values are in row-major order. No two iterations of a loop may write the same element.
void read_box(detail::Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values);
void write_box(detail::Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values);

// Frees this worker's blocks of a transient array, of those that nothing will read again.
void free_blocks(detail::Slot slot, const std::function<bool(BlockNumber)>& is_dead);

// One block's part of a write to a box.
workspace::BlockWrites write_to_block(const workspace::OpenArray& array, BlockNumber block,
                                      const Box<kMaxRank>& box, std::span<const std::byte> values);

}  // namespace tarn::library
