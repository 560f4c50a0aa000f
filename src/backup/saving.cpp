// How a node saves one group's blocks.
#include <future>

#include "backup/job.hpp"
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
    if (reply_.unreadable) return reply_;
    if (status.ok()) status = start_writing();
    if (status.ok()) status = finish_writing();
    if (!status.ok()) return status;

    fill_index();
    if (base_ && base_->packs == index_.packs && base_->blocks == index_.blocks &&
        job_.folder().has_twin(*order_.base)) {
      reply_.index = *order_.base;
      return reply_;
    }
    const Result<FileId> file =
        job_.folder().write_twice(order_.attempt, order_.group, encode_index(index_));
    if (!file.ok()) return file.status();
    reply_.index = *file;
    reply_.written_bytes += 2 * file->bytes;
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
      if (Status awaited = job_.note_progress(0, 1, true); !awaited.ok()) return awaited;
    }
    unlisted_.erase(array.id);
    return {};
  }

  // Folding a block gives it another fingerprint, but not another stamp. A patch is not kept once
  // the store has folded it. What could not be listed is kept for the next pass to judge.
  Places find_in_base() {
    Places all;
    for (const auto& [key, place] : base_->blocks) {
      if (unlisted_.contains(key.first)) listed_.emplace(key, place.fingerprint);
      all.emplace(Identity{key.second, place.fingerprint}, place);
      const auto now = listed_.find(key);
      if (now != listed_.end() && now->second.stamp == place.fingerprint.stamp &&
          place.overlay.patch.empty())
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
    std::map<std::uint32_t, std::uint64_t> used;
    for (const auto& [blob, bytes] : blob_sizes()) used[blob.first] += bytes + kBlobHeaderBytes;
    std::map<std::uint32_t, std::uint32_t> renumbered;
    for (const auto& [k, bytes] : used) {
      const FileId& pack = base_->packs[k];
      if (bytes <= pack.bytes / kSparsePart || order_.damaged.contains(pack)) continue;
      renumbered[k] = index_.packs.size();
      index_.packs.push_back(pack);
    }
    std::erase_if(places_, [&](const auto& item) {
      return item.second.has_blob() && !renumbered.contains(item.second.pack);
    });
    for (auto& [identity, place] : places_) {
      if (!place.has_blob()) continue;
      place.pack = renumbered.at(place.pack);
      by_checksum_[{identity.first, place.extent.checksum}] = &place;
    }
  }

  // By pack and position.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> blob_sizes() const {
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> sizes;
    for (const auto& [identity, place] : places_)
      if (place.has_blob()) sizes[{place.pack, place.position}] = place.bytes;
    return sizes;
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
    const std::size_t most =
        std::clamp<std::size_t>(job_.site().batch_bytes / array.shape.bytes(), 1, kBlocksInRead);
    for (std::span rest(changes_[array.id]); !rest.empty();) {
      const std::span wanted = rest.first(std::min(rest.size(), most));
      const auto read = job_.ask<blocks::Read::Reply>([&](store::Client& client, auto done) {
        client.replicas().read({.group = order_.group,
                                .at = order_.at,
                                .array = array.id,
                                .wanted = {wanted.begin(), wanted.end()},
                                .for_backup = holds_removed_},
                               std::move(done));
      });
      if (read.code() == Code::kNotFound && !std::exchange(holds_removed_, true)) continue;
      if (read.code() == Code::kCorrupt) reply_.unreadable = array.id;
      if (!read.ok()) return read.status();
      for (std::size_t k = 0; k < read->size(); ++k) {
        if (Status added = add({array.id, wanted[k].block}, (*read)[k]); !added.ok()) return added;
      }
      rest = rest.subspan(read->size());
      saved_ += read->size();
      if (Status awaited = job_.note_progress(saved_, changed_, order_.is_urgent || holds_removed_);
          !awaited.ok())
        return awaited;
    }
    return {};
  }

  void fill_index() {
    for (const auto& [blob, bytes] : blob_sizes()) reply_.bytes += bytes;
    for (const auto& [key, fingerprint] : listed_) {
      const auto found = places_.find({key.second, fingerprint});
      if (found != places_.end()) (index_.blocks[key] = found->second).fingerprint = fingerprint;
    }
  }

  // A checksum can be forged, so it compares the bytes.
  Result<bool> holds(const BlockIndex::Place& place, const Buffer& bytes) {
    if (place.pack == next_pack()) return pack_[place.position].bytes == bytes;
    if (place.pack == index_.packs.size())
      if (Status written = finish_writing(); !written.ok()) return written;
    Result<Pack> pack = job_.folder().open_pack(index_.packs[place.pack]);
    const Result<storage::Blob> blob = pack.ok() ? pack->read(place) : pack.status();
    if (!blob.ok()) return blob.status();
    return blob->bytes == bytes;
  }

  std::uint32_t next_pack() const { return index_.packs.size() + (writing_.valid() ? 1 : 0); }

  Status add(const BlockIndex::Key& key, const blocks::BlockContents& contents) {
    BlockIndex::Place& place = places_[{key.second, listed_.at(key)}];
    if (!contents.encoded.empty())
      if (Status put = put_blob(key.second, contents.encoded, place); !put.ok()) return put;
    place.overlay = {};
    if (!contents.patch.offsets.empty())
      place.overlay.patch = wire::encode_flat(contents.patch).text();
    return {};
  }

  Status put_blob(BlockNumber block, const Buffer& bytes, BlockIndex::Place& place) {
    const storage::Blob blob = storage::Blob::of(bytes);
    if (const auto [like, is_new] = by_checksum_.try_emplace({block, blob.checksum}, &place);
        !is_new) {
      const Result<bool> is_same = holds(*like->second, bytes);
      if (is_same.ok() && *is_same) place = *like->second;
      if (!is_same.ok() || *is_same) return is_same.status();
    }
    pack_bytes_ += kBlobHeaderBytes;
    place = {.pack = next_pack(),
             .position = static_cast<std::uint32_t>(pack_.size()),
             .bytes = static_cast<std::uint32_t>(bytes.size()),
             .extent = {kFileHeaderBytes + pack_bytes_, blob.checksum}};
    pack_.push_back(blob);
    pack_bytes_ += bytes.size();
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
  // It keeps a removed array from freeing its space, so it no longer gives way.
  bool holds_removed_ = false;
  Places places_;
  std::map<std::pair<BlockNumber, std::uint64_t>, const BlockIndex::Place*> by_checksum_;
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
