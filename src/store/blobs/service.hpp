// One node's blobs, and their replication. docs/internals/storage.md gives the design.
#pragma once

#include <memory>
#include <vector>

#include "net/transport.hpp"
#include "store/blobs/options.hpp"
#include "store/blobs/protocol.hpp"
#include "store/storage/blob_store.hpp"
#include "store/storage/disk.hpp"

namespace tarn::blobs {

// Serves the methods of blobs/protocol.hpp, and keeps its files under names that start with
// "blobs.". It is used on the transport's loop, and must outlive the loop's last task. No callback
// runs before its call returns.
class Service {
 public:
  Service(NodeId self, net::Transport& transport, storage::Disk& disk, MembersOf members_of,
          ServiceOptions options = {});
  ~Service();

  // Reads the index of blobs, blocking, and starts to serve. It must succeed before any other call,
  // so make it before Host::start(). Fails if the disk can't be read or its format is unknown.
  Status start();

  // Does what an Upload message to this node does.
  void upload(GroupId group, BlobId blob, const Buffer& bytes, Done<> done);

  // Succeeds at a moment when most of the group's voters, as this node then knows them, hold each
  // of the blobs. A leader may name them in its log at that moment: the members may have changed,
  // or a disk been emptied, since they were uploaded. Those that too few hold are first uploaded
  // again. Fails as get() and upload() do.
  void secure(GroupId group, std::vector<BlobId> blobs, Done<> done);
  // Gives those of `blobs` that no member holds. kUnreachable if one doesn't say.
  void find_lost(GroupId group, std::vector<BlobId> blobs, Done<std::vector<BlobId>> done);

  // Gives the verified bytes of this node's copy, or of a peer's if that is bad or the disk is
  // stuck. kNotFound if every replica says that it has none, kCorrupt if all copies are damaged,
  // and otherwise kUnreachable.
  void get(GroupId group, BlobId blob, Done<Buffer> done);

  // The group's state has gained or lost one reference to a blob. References are counted. These do
  // no I/O and never call back, so StateMachine::apply may use them. A referenced blob that this
  // node lacks is copied from a peer in the background. Releasing deletes nothing.
  void reference(GroupId group, BlobId blob);
  void release(GroupId group, BlobId blob);
  std::uint32_t count_references(GroupId group, BlobId blob) const;
  // Replaces all of the group's references, after a restore. List a blob once for each.
  void set_references(GroupId group, const std::vector<BlobId>& blobs);

  // Gives the group those of these blobs that are held here for one that it came of by a split.
  void inherit(GroupId group, GroupId forebear, const std::vector<BlobId>& blobs);
  // The blobs held here that nothing refers to, in order: those released, and those uploaded and
  // not named in the log so far. Takes time in proportion to its result.
  std::vector<BlobId> unreferenced(GroupId group) const;
  // The sizes of those that are still being written.
  std::map<BlobId, std::uint64_t> arriving(GroupId group) const;
  // Deletes this node's copy, unless it is referenced. After a crash or a late upload it may be
  // unreferenced() again.
  void erase(GroupId group, BlobId blob);
  // The same by the calls that made them, as one may have very many. It gives how many it erased.
  std::vector<CallId> unreferenced_calls(GroupId group) const;
  std::size_t erase_unreferenced(GroupId group, const CallId& call, std::size_t most);
  // Deletes all of a group's blobs and references. Call it with Host::drop().
  void drop(GroupId group);

  // How many blobs this replica has yet to copy. A new replica is complete, and an old one may be
  // removed, only once it has caught up with the log and this is 0. While a group has over three
  // members the count includes uploads that only peers hold, and asking starts the search for them.
  std::uint64_t missing(GroupId group);
  // Whether a blob that is referenced could not be copied here, as the peers lack it too.
  bool is_gone(GroupId group, BlobId blob) const;
  // Whether a good copy is here, referenced or not.
  bool holds(GroupId group, BlobId blob) const;
  // If the blob is missing, it is copied without delay, and counts in owed() until then. So
  // does one that is held, until it has been read or written since the node started.
  void owe(GroupId group, BlobId blob);
  // Owes the blobs that peers hold and nothing refers to yet. `done` is told whether most voters
  // listed theirs.
  void owe_uploads(GroupId group, std::function<void(bool)> done);
  // How many missing blobs are damaged, and how many that were given to owe() are still due.
  std::uint64_t owed(GroupId group) const;
  // The bytes that there was room for when it started, with those that it held.
  std::uint64_t capacity() const;
  // Whether a blob has found no room in the last few minutes, as far as earlier calls can tell.
  bool was_full_lately();
  // For its room and sizes. Blobs are added and deleted only through the service.
  storage::BlobStore& store() const;
  NodeStatus status();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tarn::blobs
