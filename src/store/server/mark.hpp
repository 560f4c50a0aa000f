// Says, inside a store, whose it is: which node's, of which cluster, and of which founding.
#pragma once

#include "store/replication/host.hpp"
#include "store/storage/disk.hpp"

namespace tarn::server {

using replication::FoundingId;

// The founding of every store that was written before there were marks.
inline constexpr FoundingId kUnmarkedFounding{1};

// Where a store stands with a founding.
struct Allegiance {
  enum class Stage : std::uint8_t {
    kBlank,
    kPledged,  // It was blank when the founding was proposed, which may never take place.
    kFounder,  // The founding has taken place, and it may not have saved its first replicas yet.
    kMember,
  };
  Stage stage = Stage::kBlank;
  FoundingId founding{};
  TARN_FIELDS(stage, founding)

  bool is_bound() const { return stage >= Stage::kFounder; }
  bool operator==(const Allegiance&) const = default;
};

// What a file's name says, if it is a mark of a known format, whoever's it is.
std::optional<Allegiance> allegiance_in(const std::string& name);

// The name of an empty file, which a crash can't tear and a bad sector can't alter. The log has a
// copy as its label, since an empty file is easily left behind.
class Mark {
 public:
  Mark(storage::Disk& disk, std::uint64_t cluster, NodeId node);

  // It blocks. kInvalid if the store is another node's or another cluster's, or a mixture of two
  // foundings.
  Result<Allegiance> read() const;
  // Adds what one file's name, or the log's label, says to what has been `found`. Fails as read().
  Result<Allegiance> merge(const Allegiance& found, const std::string& name) const;
  std::string name_of(const Allegiance& allegiance) const;
  // It blocks. After a fault or a crash, read() gives this or what it gave before.
  Status write(const Allegiance& allegiance) const;

  std::string folder() const { return disk_.path(); }
  storage::Disk& disk() const { return disk_; }

 private:
  storage::Disk& disk_;
  std::string owner_;
};

}  // namespace tarn::server
