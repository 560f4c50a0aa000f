// How a node saves one group's blocks.
#include <future>

#include "backup/job.hpp"
#include "store/blocks/elements.hpp"
#include "store/client/replicas.hpp"

namespace tarn::backup {
namespace {

constexpr std::size_t kPackBlocks = 4096;
constexpr std::size_t kBlocksInRead = 512;
// A pack of which less than this part is in use is written anew, so that pruning can free it.
constexpr std::uint64_t kSparsePart = 4;

// Whether a new snapshot would get past the fault.
bool needs_new_snapshot(Code code) {
  return code == Code::kNotFound || code == Code::kSnapshotLost || code == Code::kSplit;
}

// A backup holds no patches.
Result<Buffer> folded(const codec::BlockShape& shape, const blocks::BlockContents& contents) {
  if (contents.patch.offsets.empty() && !contents.encoded.empty()) return contents.encoded;
  std::vector<std::byte> values(shape.bytes());
  if (!contents.encoded.empty()) {
    if (Status status = codec::decode(shape, contents.encoded.bytes(), values); !status.ok())
      return status;
  }
  blocks::apply_patch(contents.patch, shape.type, values);
  return codec::encode(shape, values);
}

class GroupSaver {
 public:
  GroupSaver(Job& job, const order::SaveGroup& order) : job_(job), order_(order) {}

  Result<order::SaveGroup::Reply> run() {
    if (order_.base) {
      Result<BlockIndex> read = job_.folder().read_index(*order_.base);
      if (read.ok()) base_ = std::move(*read);
    }
    if (Status listed = for_each_array(&GroupSaver::list_stamps); !listed.ok()) return listed;
    borrow_from_base();
    find_changes();
    Status status = for_each_array(&GroupSaver::save_changes);
    if (status.ok()) status = start_writing();
    if (status.ok()) status = finish_writing();
    if (!status.ok()) return status;

    fill_index();
    if (base_ && base_->packs == index_.packs && base_->blocks == index_.blocks) {
      reply_.index = *order_.base;
      return reply_;
    }
    const Result<FileId> file = write(as_blobs(index_));
    if (!file.ok()) return file.status();
    reply_.index = *file;
    reply_.written_bytes += file->bytes;
    return reply_;
  }

 private:
  using Identity = std::pair<BlockNumber, blocks::Fingerprint>;
  using Places = std::map<Identity, BlockIndex::Place>;

  // It goes on without an array that it can't have, so that the next pass has less to do.
  Status for_each_array(Status (GroupSaver::*step)(const order::ArrayBlocks&)) {
    for (const order::ArrayBlocks& array : order_.arrays) {
      Status status = (this->*step)(array);
      if (status.ok()) continue;
      if (!needs_new_snapshot(status.code)) return status;
      reply_.lack = std::move(status);
    }
    return {};
  }

  Status list_stamps(const order::ArrayBlocks& array) {
    unlisted_.insert(array.id);
    for (std::optional<BlockNumber> next = 0; next;) {
      const blocks::ListStamps request{order_.group, order_.at, array.id, *next};
      const auto part =
          job_.ask<blocks::ListStamps::Reply>([request](store::Client& client, auto done) {
            client.replicas().list_stamps(request, std::move(done));
          });
      if (!part.ok()) return part.status();
      for (const auto& [block, fingerprint] : part->blocks)
        if (block < array.count) listed_[{array.id, block}] = fingerprint;
      next = part->next;
    }
    unlisted_.erase(array.id);
    return {};
  }

  // Folding a block gives it another fingerprint, but not another stamp. What could not be listed
  // is kept for the next pass to judge.
  Places find_in_base() {
    Places all;
    for (const auto& [key, place] : base_->blocks) {
      if (unlisted_.contains(key.first)) listed_.emplace(key, place.fingerprint);
      all.emplace(Identity{key.second, place.fingerprint}, place);
      const auto now = listed_.find(key);
      if (now != listed_.end() && now->second.stamp == place.fingerprint.stamp)
        all.emplace(Identity{key.second, now->second}, place);
    }
    Places wanted;
    for (const auto& [key, fingerprint] : listed_)
      wanted.insert(all.extract({key.second, fingerprint}));
    return wanted;
  }

  void borrow_from_base() {
    if (!base_) return;
    places_ = find_in_base();
    std::vector<std::uint64_t> used(base_->packs.size());
    for (const auto& [identity, place] : places_)
      used[place.pack] += place.bytes + kBlobHeaderBytes;
    std::map<std::uint32_t, std::uint32_t> renumbered;
    for (std::uint32_t k = 0; k < used.size(); ++k) {
      const FileId& pack = base_->packs[k];
      if (used[k] <= pack.bytes / kSparsePart || order_.damaged.contains(pack)) continue;
      renumbered[k] = index_.packs.size();
      index_.packs.push_back(pack);
    }
    std::erase_if(places_,
                  [&](const auto& item) { return !renumbered.contains(item.second.pack); });
    for (auto& [identity, place] : places_) place.pack = renumbered.at(place.pack);
  }

  // A block that several arrays share is read from the first.
  void find_changes() {
    std::set<Identity> seen;
    for (const auto& [key, fingerprint] : listed_) {
      const Identity identity{key.second, fingerprint};
      if (!unlisted_.contains(key.first) && !places_.contains(identity) &&
          seen.insert(identity).second)
        changes_[key.first].push_back({key.second});
    }
    changed_ = seen.size();
  }

  Status save_changes(const order::ArrayBlocks& array) {
    for (std::span rest(changes_[array.id]); !rest.empty();) {
      const std::span wanted = rest.first(std::min(rest.size(), kBlocksInRead));
      const auto read = job_.ask<blocks::Read::Reply>([&](store::Client& client, auto done) {
        client.read(order_.group, order_.at, array.id, {wanted.begin(), wanted.end()},
                    std::move(done));
      });
      if (!read.ok()) return read.status();
      for (std::size_t k = 0; k < read->size(); ++k) {
        if (Status added = add({array.id, wanted[k].block}, array.shape, (*read)[k]); !added.ok())
          return added;
      }
      rest = rest.subspan(read->size());
      saved_ += read->size();
      if (Status awaited = job_.note_progress(saved_, changed_); !awaited.ok()) return awaited;
    }
    return {};
  }

  void fill_index() {
    for (const auto& [identity, place] : places_) reply_.bytes += place.bytes;
    for (const auto& [key, fingerprint] : listed_) {
      const auto found = places_.find({key.second, fingerprint});
      if (found != places_.end()) (index_.blocks[key] = found->second).fingerprint = fingerprint;
    }
  }

  Status add(const BlockIndex::Key& key, const codec::BlockShape& shape,
             const blocks::BlockContents& contents) {
    const Result<Buffer> bytes = folded(shape, contents);
    if (!bytes.ok()) return bytes.status();
    const std::size_t pack = index_.packs.size() + (writing_.valid() ? 1 : 0);
    const storage::Blob blob = storage::Blob::of(*bytes);
    pack_bytes_ += kBlobHeaderBytes;
    places_[{key.second, listed_.at(key)}] = {{},
                                              static_cast<std::uint32_t>(pack),
                                              static_cast<std::uint32_t>(pack_.size()),
                                              static_cast<std::uint32_t>(bytes->size()),
                                              {kFileHeaderBytes + pack_bytes_, blob.checksum}};
    pack_.push_back(blob);
    pack_bytes_ += bytes->size();
    return pack_bytes_ < job_.site().batch_bytes && pack_.size() < kPackBlocks ? Status{}
                                                                               : start_writing();
  }

  // One pack is written while the next is read.
  Status start_writing() {
    if (Status earlier = finish_writing(); !earlier.ok() || pack_.empty()) return earlier;
    pack_bytes_ = 0;
    writing_ = std::async([this, pack = std::exchange(pack_, {})] { return write(pack); });
    return {};
  }

  Status finish_writing() {
    if (!writing_.valid()) return {};
    const Result<FileId> file = writing_.get();
    if (!file.ok()) return file.status();
    index_.packs.push_back(*file);
    reply_.written_bytes += file->bytes;
    return {};
  }

  Result<FileId> write(const Blobs& blobs) const {
    return job_.folder().write(order_.attempt, order_.group, blobs);
  }

  Job& job_;
  const order::SaveGroup& order_;
  std::optional<BlockIndex> base_;
  std::set<ArrayId> unlisted_;
  std::map<BlockIndex::Key, blocks::Fingerprint> listed_;
  std::map<ArrayId, std::vector<blocks::BlockWanted>> changes_;
  std::size_t changed_ = 0;
  std::size_t saved_ = 0;  // Of those.
  Places places_;
  BlockIndex index_;
  Blobs pack_;
  std::size_t pack_bytes_ = 0;
  order::SaveGroup::Reply reply_;
  std::future<Result<FileId>> writing_;
};

}  // namespace

Result<order::SaveGroup::Reply> perform(Job& job, const order::SaveGroup& order) {
  if (!std::ranges::all_of(order.arrays, codec::is_valid, &order::ArrayBlocks::shape))
    return fault(Code::kInvalid, "an array's blocks have no valid shape");
  if (Status begun = job.folder().check_begun(order.attempt); !begun.ok()) return begun;
  return GroupSaver(job, order).run();
}

}  // namespace tarn::backup
