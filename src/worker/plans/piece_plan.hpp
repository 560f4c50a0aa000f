// Where the accesses of one piece of a loop go. It knows the arrays' layouts, but no block's home.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "worker/launch/pieces.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

struct PiecePlan {
  // A part of a block, in that block's coordinates.
  struct Source {
    workspace::BlockKey key;
    Point4 first{}, count{};

    Index size() const { return count[0] * count[1] * count[2] * count[3]; }
  };
  // One of the body's reads, throughout a box.
  struct Read {
    std::uint32_t source = 0;
    std::uint32_t in_part = 0, in_block = 0;  // Its first element.
    bool advances = true;                     // If not, a whole row reads one element.
    bool descends = true;                     // If not, all rows read the same.
  };
  // An array of which iterations write their own elements.
  struct Target {
    Slot slot = detail::kNoSlot;
    bool adds = false;
    std::vector<std::pair<std::uint32_t, std::uint32_t>> runs;  // Offsets in the block, and counts.
  };
  struct Box {
    std::uint32_t position = 0;  // Of its first iteration, in the piece,
    std::uint32_t offset = 0;    // and in the block.
    std::uint32_t rows = 0, count = 0;
    std::uint16_t reads = 0, writes = 0;  // How many it takes of each list.
    Point4 first{};
  };

  std::vector<Source> sources;
  std::vector<Target> targets;
  std::vector<Box> boxes;
  std::vector<Read> reads;
  std::vector<std::uint32_t> writes;  // Numbers of targets.

  std::size_t bytes() const;
};

// Joins the iterations that an inspection has noted into boxes.
class PiecePlanner {
 public:
  // Null for an array that no plan may use.
  using FindArray = absl::FunctionRef<const workspace::OpenArray*(Slot)>;

  PiecePlanner(const Piece& piece, const layout::Layout& loop, FindArray find_array)
      : piece_(piece), loop_(loop), find_array_(find_array) {}

  // Takes the piece's next iterations, which lie in one row. False if it can have no plan: an
  // access is out of bounds, a write is not of the iteration's own element or is followed by
  // another access to its array, or the boxes are too small to pay.
  bool add(std::span<const detail::planned::Noted> noted);
  std::shared_ptr<const PiecePlan> finish();

 private:
  struct Use {
    detail::staged::Tag tag{};
    Point4 index{};
    Index step = 1, row_step = 1;
    const workspace::OpenArray* array = nullptr;
    layout::Place place;
  };
  struct OpenBox {
    Index position = 0;
    Index rows = 1, count = 1;
    Index room = 0;  // The count at which a use that advances would leave its block.
    std::vector<Use> uses;
  };

  bool lengthen(OpenBox& box, std::span<const detail::planned::Noted> accesses) const;
  bool begin_box(std::span<const detail::planned::Noted> accesses);
  static bool deepen(OpenBox& box, const OpenBox& row);
  void end_row();
  void add_box(PiecePlan& plan, const OpenBox& box) const;

  const Piece& piece_;
  const layout::Layout& loop_;
  const FindArray find_array_;
  Index added_ = 0;
  std::vector<OpenBox> row_;
  std::vector<OpenBox> boxes_;
  std::vector<std::size_t> above_;  // The boxes that the last row went into.
};

}  // namespace tarn::worker
