// What lots have done of one operation. It outlives workspaces, so that a replay need not repeat
// it.
#pragma once

#include <map>
#include <memory>

#include "caller/loops/early_transactions.hpp"
#include "placement/lot_board.hpp"
#include "worker/workspace/layer.hpp"

namespace tarn::loops {

struct StoredLayer {
  workspace::Layer layer;
  std::shared_ptr<EarlyTransaction> transaction;
  // It rests on nothing that a replay would compute again, and so might compute otherwise.
  bool lasts = false;
};

// Where the present version of each array is that a workspace has written. The layer is null for
// one that only its homes have.
using Versions = std::map<ArrayId, std::shared_ptr<const StoredLayer>>;

struct LotWork {
  struct Pass {
    std::shared_ptr<StoredLayer> output;
    Index depth = 1;
    std::vector<placement::LotRecord> records;
    worker::Outcome outcome;  // Of the accepted tries.
    std::uint64_t blocks = 0;
  };

  catalog::LayoutSpec layout;
  Versions inputs;   // As its first pass began.
  Index sweeps = 0;  // Of the finished passes, where a dense loop has one.
  worker::Outcome outcome;
  std::shared_ptr<StoredLayer> done;  // By the last of them.
  std::optional<Pass> pass;
  bool was_adopted = false;

  blocks::BlockSets read() const;
  // Whether it has read only the snapshot, and layers that last.
  bool lasts() const;
  // Whether it is still what a workspace with these versions would compute. That the snapshot has
  // not changed beneath it is for its step's log to show.
  bool holds_for(const catalog::LayoutSpec& present, const Versions& versions) const;
};

}  // namespace tarn::loops
