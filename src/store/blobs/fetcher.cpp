#include "store/blobs/fetcher.hpp"

#include <algorithm>

namespace tarn::blobs {

struct Fetcher::Search {
  BlobKey key;
  Fetched done;  // Empty once a peer has given the blob.
  std::vector<NodeId> peers;
  std::size_t asked = 0;
  std::size_t failed = 0;
  int unheard = 0;
  bool damaged = false;
  std::string causes;
};

void Fetcher::fetch(const BlobKey& key, Fetched done, std::optional<NodeId> spared) {
  std::vector<NodeId> peers = replica_.peers_in(key.group);
  if (!peers.empty()) std::swap(peers.front(), peers[turn_++ % peers.size()]);
  std::ranges::stable_sort(peers, {}, [&](NodeId peer) {
    return std::tuple(replica_.transport.avoids(peer), hedger_.is_late(peer), peer == spared);
  });
  ask_next(std::make_shared<Search>(Search{key, std::move(done), std::move(peers)}));
}

void Fetcher::ask_next(const std::shared_ptr<Search>& search) {
  if (search->failed == search->peers.size()) {
    return replica_.scheduler().post([this, search] {
      const Code answered = search->damaged ? Code::kCorrupt : Code::kNotFound;
      search->done(fault(search->unheard > 0 ? Code::kUnreachable : answered,
                         "node{} has no good copy of a block of group {}.{}", number(replica_.self),
                         number(search->key.group), search->causes),
                   search->unheard);
    });
  }
  const auto can_ask = [search] { return search->done && search->asked < search->peers.size(); };
  if (!can_ask()) return;
  const NodeId peer = search->peers[search->asked++];
  const auto ended =
      hedger_.watch(peer, [=, this] { return can_ask() && (ask_next(search), true); });
  net::call(replica_.transport, {peer}, Fetch{search->key}, kBlobCall,
            [this, search, peer, ended](Result<Blob> reply) {
              ended(reply.ok());
              if (!search->done) return;
              if (!reply.ok()) return pass_over(search, peer, reply.status());
              const auto intact = std::make_shared<bool>();
              replica_.scheduler().offload(
                  [intact, blob = *reply] { *intact = blob.intact(); },
                  [this, search, peer, intact, blob = *reply] {
                    if (!search->done) return;
                    if (*intact) return std::exchange(search->done, nullptr)(blob, search->unheard);
                    pass_over(search, peer, fault(Code::kUnreachable, "it was damaged on the way"));
                  });
            });
}

void Fetcher::pass_over(const std::shared_ptr<Search>& search, NodeId peer, const Status& why) {
  search->causes += fmt::format(" node{}: {}.", number(peer), why.message);
  if (why.code == Code::kCorrupt) {
    search->damaged = true;
  } else if (why.code != Code::kNotFound) {
    ++search->unheard;
  }
  ++search->failed;
  ask_next(search);
}

}  // namespace tarn::blobs
