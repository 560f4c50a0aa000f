// The transactions that have staged or prepared writes in a group, and are not yet resolved.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/access.hpp"
#include "store/blocks/blob_references.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/receipts.hpp"
#include "store/blocks/versions.hpp"

namespace tarn::blocks {

// Staged writes are held in memory, so those of one transaction in one group are limited.
inline constexpr std::size_t kMaxStagedBytes = std::size_t{512} << 20;

// About what `writes` come to, encoded.
std::size_t bytes_of(const std::vector<ArrayWrites>& writes);

// The blobs that `writes` name.
std::vector<BlobId> blobs_of(const std::vector<ArrayWrites>& writes);

class Transactions {
 public:
  struct Writes {
    std::map<std::uint32_t, std::vector<ArrayWrites>> batches;
    std::uint64_t bytes = 0;
    TARN_FIELDS(batches, bytes)
  };
  struct Prepared {
    Footprint footprint;
    std::vector<CallId> own;
    struct Receipt {
      static constexpr std::uint32_t kSinceFormat = 4;
      std::optional<Receipts::Key> name;
      TARN_FIELDS(name)
    } receipt;
    struct Reservation {
      static constexpr std::uint32_t kSinceFormat = 6;
      std::string name;  // That it takes if it commits, or empty.
      NameHolder holder;
      TARN_FIELDS(name, holder)
    } reservation;
    TARN_FIELDS(footprint, own, receipt, reservation)
  };
  struct Saved {
    std::map<CallId, Writes> writes;  // Of staged and prepared transactions alike.
    std::map<CallId, Prepared> prepared;
    TARN_FIELDS(writes, prepared)
  };

  explicit Transactions(BlobReferences& references) : references_(references) {}

  // Ignores a batch that it has already. kLimit beyond kMaxStagedBytes.
  Status stage(const CallId& id, std::uint32_t batch, std::vector<ArrayWrites> writes);
  // Whether the batches that have been staged are exactly those that `part` counts.
  bool is_complete(const Part& part) const;
  // What `part` would hold, with its staged writes.
  Footprint footprint_of(const Part& part) const;
  // `part` must be complete.
  void prepare(Part part, Footprint footprint);
  // Applies a prepared transaction's writes, but for those to `dropped` arrays.
  void apply(const CallId& id, LogIndex index, const RangeSet& dropped, Versions& versions) const;
  void erase(const CallId& id);
  // Other groups may have applied these writes already, so an array's heir must get them too.
  void redirect_prepared(ArrayId array, ArrayId heir);
  void pass_names_on(const Succession& succession);

  bool is_prepared(const CallId& id) const { return state_.prepared.contains(id); }
  bool reserve(const std::string& name) const;
  bool hold_any_of(const Footprint& footprint) const;
  const std::map<CallId, Writes>& writes() const { return state_.writes; }
  const std::map<CallId, Prepared>& prepared() const { return state_.prepared; }
  // The blobs that they name.
  std::vector<BlobId> blobs() const;

  const Saved& save() const { return state_; }
  // Reports no references: it adds the blobs that it now refers to to `blobs` instead.
  void restore(Saved saved, std::vector<BlobId>& blobs);

 private:
  void add_batch(const CallId& id, std::uint32_t batch, std::vector<ArrayWrites> writes);

  BlobReferences& references_;
  Saved state_;
};

}  // namespace tarn::blocks
