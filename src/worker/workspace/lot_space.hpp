// What the private workspace of one try of a lot has in place of homes and a snapshot.
#pragma once

#include <memory>

#include "worker/workspace/block_source.hpp"

namespace tarn::workspace {

// As a source, it gives any block as the lot's loop sees it. Any thread may call it.
class LotSpace : public BlockSource {
 public:
  // A table in which this worker has just the lot's slices.
  virtual const HomeTable& starts() const = 0;
  // The blob that a block of the lot is to become. It is the same upload each time.
  virtual std::shared_ptr<Upload> upload_of(const BlockKey& key) = 0;
  // The threads have taken the last of its work.
  virtual void note_all_started() = 0;
  // Takes a block's new contents, as they are uploaded.
  virtual void keep(const BlockKey& key, Page page) = 0;
  // Whether its result is no longer wanted.
  virtual bool is_called_off() const = 0;
};

}  // namespace tarn::workspace
