// One try of one lot: it runs in a workspace of its own, and is then checked and uploaded.
#pragma once

#include "worker/lots/lot_inputs.hpp"

namespace tarn::worker {

class Service;

// Apart from what it is as a LotSpace, it lives on the loop's thread.
class Lot final : public workspace::LotSpace, public std::enable_shared_from_this<Lot> {
 public:
  Lot(Service& service, std::shared_ptr<LotInputs> inputs, const RunLot& order,
      std::function<void(Receipt)> done);

  // Calls `make_way` once the next lot should begin.
  void start(Task make_way);
  void call_off();
  // Its workspace, once it has started.
  std::uint64_t workspace() const { return id_; }

  Result<Buffer> read(const workspace::BlockKey& key) override;
  Buffer read_at_once(const workspace::BlockKey& key) override;
  const placement::HomeTable& starts() const override { return starts_; }
  std::shared_ptr<workspace::Upload> upload_of(const workspace::BlockKey& key) override;
  void note_all_started() override;
  void keep(const workspace::BlockKey& key, workspace::Page page) override;
  bool is_called_off() const override { return is_over_; }

 private:
  const LaunchedLoop& loop() const { return std::get<LaunchedLoop>(inputs_->pass().launch.kind); }
  void hear(Result<Outcome> reply);
  bool has_written_only_own_blocks();
  void upload();
  void end(Status status);
  void make_way();

  Service& service_;
  const std::shared_ptr<LotInputs> inputs_;
  const std::uint8_t try_;
  placement::HomeTable starts_;
  RangeSet blocks_;
  std::uint64_t id_ = 0;
  Receipt receipt_;
  std::function<void(Receipt)> done_;
  Task make_way_;
  std::atomic<bool> is_over_ = false;
  std::atomic<std::int64_t> bytes_to_read_ = 0;

  std::mutex mutex_;
  absl::flat_hash_map<workspace::BlockKey, std::shared_ptr<workspace::Upload>> uploads_;
  absl::flat_hash_set<workspace::BlockKey> read_;
  std::vector<std::pair<BlobId, workspace::Page>> pages_;
};

}  // namespace tarn::worker
