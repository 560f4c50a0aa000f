// Evens out a stencil's pass among the workers that store the same blocks.
//
// A worker keeps asking the homes of the groups that it stores for work. One that has clearly more
// left lends a run of tiles from its far end. The borrower reads them from its own replica, and
// uploads the results as the home would have done. The home adopts the blobs as its own writes.
// Each tile is swept once.
#pragma once

#include <deque>
#include <map>

#include "worker/protocol/tiles.hpp"

namespace tarn::worker {

class Launch;
class Sweeps;

// The blocks that a borrower makes for a home.
class BorrowedRun : public std::enable_shared_from_this<BorrowedRun> {
 public:
  BorrowedRun(Launch& launch, const CallId& transaction)
      : launch_(launch), transaction_(transaction) {}

  // Any thread may call these two. The first may wait, and a fault gives the launch up.
  Result<std::shared_ptr<workspace::Draft>> draft(const workspace::BlockKey& key);
  void upload(const workspace::BlockKey& key);  // Once its draft is complete.

  void expect(std::size_t blocks) { blocks_ = blocks; }
  void collect(Done<CollectTiles::Reply> done);
  void end(CollectTiles::Reply blobs);
  bool is_open() const { return blocks_ > 0 && !result_; }

 private:
  void start_uploads();
  void note_uploaded(const workspace::BlockKey& key, const Result<workspace::StoredBlob>& blob);

  Launch& launch_;
  const CallId transaction_;
  std::size_t blocks_ = 0;
  std::deque<workspace::BlockKey> finished_;
  std::size_t bytes_uploading_ = 0;  // Before they were encoded.
  std::uint32_t encoding_ = 0;
  CollectTiles::Reply blobs_;
  std::optional<CollectTiles::Reply> result_;
  std::vector<Done<CollectTiles::Reply>> askers_;

  std::mutex mutex_;
  std::map<workspace::BlockKey, std::shared_ptr<workspace::Draft>> drafts_;
};

// It lives on the loop's thread.
class TileLoans {
 public:
  // `tiles` are those that the sweeps began with.
  TileLoans(Launch& launch, Sweeps& sweeps, std::vector<stencil_form::Tile> tiles,
            const CallId& transaction);

  BorrowTiles::Reply lend(const BorrowTiles& request);
  const std::shared_ptr<BorrowedRun>& borrowed(std::uint32_t number);

 private:
  using Tiles = std::span<const stencil_form::Tile>;

  std::vector<workspace::BlockKey> blocks_of(Tiles tiles) const;
  bool should_lend(Tiles run, const BorrowTiles& request) const;
  Tiles open_loan(const BorrowTiles& request);
  void adopt(Tiles run, const CollectTiles::Reply& blobs);
  void look_again_soon();
  void look();
  void ask(std::size_t home);

  Launch& launch_;
  Sweeps& sweeps_;
  const std::vector<stencil_form::Tile> tiles_;
  const CallId transaction_;
  std::vector<Tiles> runs_;                                    // That it may yet lend.
  std::map<NodeId, std::pair<std::uint32_t, Tiles>> answers_;  // The latest to each borrower.

  std::vector<NodeId> homes_;  // That may yet lend to it.
  std::uint32_t requests_ = 0;
  std::map<std::uint32_t, std::shared_ptr<BorrowedRun>> borrowed_;  // By request.
};

void serve(const std::shared_ptr<Launch>& launch, const BorrowTiles& request,
           const Done<BorrowTiles::Reply>& done);
void serve(const std::shared_ptr<Launch>& launch, const CollectTiles& request,
           Done<CollectTiles::Reply> done);

}  // namespace tarn::worker
