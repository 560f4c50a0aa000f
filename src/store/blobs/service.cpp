#include "store/blobs/service.hpp"

#include "store/blobs/overtaking.hpp"
#include "store/blobs/reads.hpp"
#include "store/blobs/repair.hpp"
#include "store/blobs/roll_call.hpp"
#include "store/blobs/scrub.hpp"
#include "store/blobs/uploads.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::blobs {
namespace {

constexpr std::size_t kSecuredAtOnce = 4;
// A node that gives up a replica for lack of room has some again, and must not be sent it at once.
constexpr Duration kFullFor = std::chrono::minutes(10);

// `handler(sender, message, done)` answers nodes. Anybody else is refused.
template <class Message, class Function>
void serve_nodes(net::Transport& transport, Function handler) {
  net::serve<Message>(transport, [handler](const net::Caller& caller, Message message,
                                           Done<typename Message::Reply> done) {
    if (caller.role != net::Caller::Role::kNode)
      return done(fault(Code::kDenied, "only nodes may copy or list blobs"));
    handler(caller.address.node, std::move(message), std::move(done));
  });
}

}  // namespace

struct Service::Parts {
  Parts(NodeId self, net::Transport& transport, storage::Disk& disk, MembersOf members_of,
        const ServiceOptions& options)
      : store(transport.scheduler(), disk, options.max_bytes,
              [this](const BlobKey& key) {
                references.review(key);
                if (replica.options.on_stored && replica.holds(key))
                  replica.options.on_stored(key.group, key.id);
              }),
        replica{self, transport, store, std::move(members_of), options} {}

  void serve_peers();
  void read_back(const ReadBack& request, Done<Buffer> done);
  Result<std::vector<BlobId>> list_unreferenced(const ListUnreferenced& request) const;
  // Gives the blobs that too few voters hold.
  void find_too_few(GroupId group, std::vector<BlobId> blobs,
                    std::function<void(std::vector<BlobId>)> done) const;
  void upload_again(GroupId group, std::shared_ptr<std::vector<BlobId>> blobs, Done<> done);

  storage::BlobStore store;
  Replica replica;
  References references{store, [this](const BlobKey& key) { repair.want(key); }};
  Fetcher fetcher{replica};
  Repair repair{replica, references, fetcher};
  Reads reads{replica, references, fetcher};
  Uploads uploads{replica, repair};
  Overtaking overtaking;
  Scrub scrub{replica};
  std::uint64_t capacity = 0;
  std::uint64_t refusals_seen = 0;
  Time full_until = Time::min();
};

void Service::Parts::serve_peers() {
  serve_nodes<Copy>(replica.transport, [this](NodeId sender, Copy copy, Done<Copy::Reply> done) {
    const Sequel sequel = overtaking.sequel_of(sender, copy);
    repair.note_use(copy.blob.bytes.size());
    replica.keep_upload(copy.key, std::move(copy.blob), std::move(done), sequel);
  });
  serve_nodes<Fetch>(replica.transport, [this](NodeId, const Fetch& fetch, Done<Blob> done) {
    reads.get_own(fetch.key, std::move(done));
  });
  serve_nodes<Collect>(replica.transport, [this](NodeId sender, Collect wanted, Done<> done) {
    repair.collect(wanted.key, sender, std::move(done));
  });
  serve_nodes<ListUnreferenced>(replica.transport, [this](NodeId, const ListUnreferenced& list,
                                                          const Done<std::vector<BlobId>>& done) {
    done(list_unreferenced(list));
  });
  serve_nodes<ListLacking>(replica.transport,
                           [this](NodeId, ListLacking list, const Done<std::vector<BlobId>>& done) {
                             done(lacking_of(replica, list.group, std::move(list.blobs)));
                           });
}

void Service::Parts::read_back(const ReadBack& request, Done<Buffer> done) {
  if (Status status = replica.check_member(request.key.group); !status.ok()) return done(status);
  reads.get(request.key, [request, done = std::move(done)](const Result<Blob>& blob) {
    if (blob.ok() && blob->checksum == request.checksum.value_or(blob->checksum))
      return done(blob->bytes);
    if (!blob.ok() && blob.code() != Code::kNotFound) return done(blob.status());
    done(fault(Code::kNotFound, "group {} has no such upload", number(request.key.group)));
  });
}

Result<std::vector<BlobId>> Service::Parts::list_unreferenced(
    const ListUnreferenced& request) const {
  const GroupId group = request.group;
  if (replica.members_of(group) != request.members) {
    return fault(Code::kBusy, "node{} knows of other members of group {}", number(replica.self),
                 number(group));
  }
  std::vector<BlobId> ids = references.unreferenced(group);
  for (const BlobId& id : store.writing_in(group)) ids.push_back(id);
  return ids;
}

void Service::Parts::find_too_few(GroupId group, std::vector<BlobId> blobs,
                                  std::function<void(std::vector<BlobId>)> done) const {
  const auto too_few = [this, group](const RollCall& roll) {
    return roll.too_few(replica.members_of(group));
  };
  call_roll(
      replica, group, std::move(blobs),
      [too_few](const RollCall& roll) { return too_few(roll).empty(); },
      [too_few, done = std::move(done)](const RollCall& roll) { done(too_few(roll)); });
}

void Service::Parts::upload_again(GroupId group, std::shared_ptr<std::vector<BlobId>> blobs,
                                  Done<> done) {
  if (blobs->empty()) return done(Nothing{});
  const std::size_t count = std::min(blobs->size(), kSecuredAtOnce);
  const auto one_done = catalog::gather(count, [=, this](const Status& status) {
    status.ok() ? upload_again(group, blobs, done) : done(status);
  });
  for (std::size_t started = 0; started < count; ++started) {
    const BlobKey key{group, blobs->back()};
    blobs->pop_back();
    reads.get(key, [this, key, one_done](const Result<Blob>& blob) {
      if (!blob.ok()) return one_done(blob.status());
      uploads.start({key, *blob},
                    [one_done](const Result<Nothing>& stored) { one_done(stored.status()); });
    });
  }
}

Service::Service(NodeId self, net::Transport& transport, storage::Disk& disk, MembersOf members_of,
                 ServiceOptions options)
    : parts_(std::make_unique<Parts>(self, transport, disk, std::move(members_of), options)) {}

Service::~Service() = default;

Status Service::start() {
  if (Status status = parts_->store.open(); !status.ok()) return status;
  parts_->capacity = parts_->store.capacity();
  net::Transport& transport = parts_->replica.transport;
  net::serve<Upload>(transport, [this](const net::Caller&, Upload upload, Done<> done) {
    parts_->repair.note_use(upload.blob.bytes.size());
    parts_->uploads.start(std::move(upload), std::move(done));
  });
  net::serve<ReadBack>(transport, [this](const net::Caller&, ReadBack request, Done<Buffer> done) {
    parts_->read_back(request, std::move(done));
  });
  net::serve<GetStatus>(transport, [this](const net::Caller&, GetStatus,
                                          const Done<NodeStatus>& done) { done(status()); });
  net::serve<CountMissing>(
      transport, [this](const net::Caller&, CountMissing count, const Done<std::uint64_t>& done) {
        const Status member = parts_->replica.check_member(count.group);
        member.ok() ? done(missing(count.group)) : done(member);
      });
  parts_->serve_peers();
  parts_->scrub.start();
  return {};
}

void Service::upload(GroupId group, BlobId blob, const Buffer& bytes, Done<> done) {
  parts_->uploads.start({{group, blob}, Blob::of(bytes)}, std::move(done));
}

void Service::secure(GroupId group, std::vector<BlobId> blobs, Done<> done) {
  const auto conclude = [group, done](const std::vector<BlobId>& too_few) {
    if (too_few.empty()) return done(Nothing{});
    done(fault(Code::kUnreachable, "too few replicas of group {} hold a block", number(group)));
  };
  parts_->find_too_few(group, blobs, [=, this](std::vector<BlobId> too_few) {
    if (too_few.empty()) return done(Nothing{});
    parts_->upload_again(group, std::make_shared<std::vector<BlobId>>(std::move(too_few)),
                         [=, this](const Result<Nothing>& uploaded) {
                           uploaded.ok() ? parts_->find_too_few(group, blobs, conclude)
                                         : done(uploaded);
                         });
  });
}

void Service::find_lost(GroupId group, std::vector<BlobId> blobs, Done<std::vector<BlobId>> done) {
  call_roll(
      parts_->replica, group, std::move(blobs),
      [](const RollCall& roll) { return roll.nowhere().empty(); },
      [this, group, done = std::move(done)](const RollCall& roll) {
        std::vector<BlobId> lost = roll.nowhere();
        for (const NodeId peer : parts_->replica.peers_in(group)) {
          if (lost.empty() || roll.lacking.contains(peer)) continue;
          return done(fault(Code::kUnreachable,
                            "node {} doesn't answer, and may hold blocks that the others lack",
                            number(peer)));
        }
        done(std::move(lost));
      });
}

void Service::get(GroupId group, BlobId blob, Done<Buffer> done) {
  parts_->reads.get({group, blob}, [this, done = std::move(done)](const Result<Blob>& found) {
    if (found.ok()) parts_->repair.note_use(found->bytes.size());
    found.ok() ? done(found->bytes) : done(found.status());
  });
}

void Service::reference(GroupId group, BlobId blob) { parts_->references.add({group, blob}); }

void Service::release(GroupId group, BlobId blob) { parts_->references.remove({group, blob}); }

std::uint32_t Service::count_references(GroupId group, BlobId blob) const {
  return parts_->references.count({group, blob});
}

void Service::set_references(GroupId group, const std::vector<BlobId>& blobs) {
  parts_->references.replace(group, blobs);
}

void Service::inherit(GroupId group, GroupId forebear, const std::vector<BlobId>& blobs) {
  for (const BlobId& blob : blobs) parts_->store.refile({forebear, blob}, group);
}

std::vector<BlobId> Service::unreferenced(GroupId group) const {
  return parts_->references.unreferenced(group);
}

std::map<BlobId, std::uint64_t> Service::arriving(GroupId group) const {
  auto sizes = parts_->store.arriving(group);
  std::erase_if(sizes, [&](const auto& one) {
    return parts_->references.is_referenced({group, one.first});
  });
  return sizes;
}

void Service::erase(GroupId group, BlobId blob) {
  if (!parts_->references.is_referenced({group, blob})) parts_->store.erase({group, blob});
}

std::vector<CallId> Service::unreferenced_calls(GroupId group) const {
  return parts_->references.unreferenced_calls(group);
}

std::size_t Service::erase_unreferenced(GroupId group, const CallId& call, std::size_t most) {
  const std::vector<BlobId> blobs = parts_->references.unreferenced_of(group, call, most);
  for (const BlobId& blob : blobs) erase(group, blob);
  return blobs.size();
}

void Service::drop(GroupId group) {
  parts_->references.clear(group);
  parts_->repair.forget(group);
  for (const BlobId& blob : unreferenced(group)) erase(group, blob);
}

std::uint64_t Service::missing(GroupId group) {
  const std::uint64_t known = parts_->references.count_missing(group);
  return parts_->repair.has_searched(group) ? known : known + 1;
}

bool Service::is_gone(GroupId group, BlobId blob) const {
  return parts_->references.is_gone({group, blob});
}

bool Service::holds(GroupId group, BlobId blob) const {
  return parts_->replica.holds({group, blob});
}

void Service::owe(GroupId group, BlobId blob) {
  parts_->scrub.hurry({group, blob});
  parts_->repair.owe({group, blob});
}

void Service::owe_uploads(GroupId group, std::function<void(bool)> done) {
  parts_->repair.owe_uploads(group, std::move(done));
}

std::uint64_t Service::owed(GroupId group) const {
  return parts_->references.count_owed(group) + parts_->scrub.count_hurried(group);
}

std::uint64_t Service::capacity() const { return parts_->capacity; }

bool Service::was_full_lately() {
  const Time now = parts_->replica.scheduler().now();
  const std::uint64_t refusals = store().counters().refused_for_space;
  if (std::exchange(parts_->refusals_seen, refusals) != refusals)
    parts_->full_until = now + kFullFor;
  return now < parts_->full_until;
}

storage::BlobStore& Service::store() const { return parts_->store; }

NodeStatus Service::status() {
  const storage::BlobCounters& counters = parts_->store.counters();
  NodeStatus status{.bytes_written = counters.bytes_written,
                    .bytes_held = counters.bytes_held,
                    .blobs_held = counters.blobs_held,
                    .copies_pending = parts_->uploads.copies_pending(),
                    .blobs_copied_in = parts_->repair.blobs_copied_in(),
                    .corrupt_found = counters.corrupt_found,
                    .blobs_unchecked = parts_->scrub.count_hurried(),
                    .usage = store().usage()};
  for (const GroupId group : parts_->references.groups()) status.missing[group] = missing(group);
  return status;
}

}  // namespace tarn::blobs
