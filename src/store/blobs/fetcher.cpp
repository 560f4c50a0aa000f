#include "store/blobs/fetcher.hpp"

#include <algorithm>

namespace tarn::blobs {

struct Fetcher::Search {
  BlobKey key;
  Fetched done;
  std::vector<NodeId> peers;
  std::size_t asked = 0;
  int unheard = 0;
  bool damaged = false;
  std::string causes;
};

void Fetcher::fetch(const BlobKey& key, Fetched done) {
  std::vector<NodeId> peers = replica_.peers_in(key.group);
  if (!peers.empty()) std::swap(peers.front(), peers[turn_++ % peers.size()]);
  std::ranges::stable_sort(peers, {}, [this](NodeId peer) {
    return std::pair(silent_.contains(peer), replica_.transport.avoids(peer));
  });
  ask_next(std::make_shared<Search>(Search{key, std::move(done), std::move(peers)}));
}

void Fetcher::ask_next(const std::shared_ptr<Search>& search) {
  if (search->asked == search->peers.size()) {
    return replica_.scheduler().post([this, search] {
      const Code answered = search->damaged ? Code::kCorrupt : Code::kNotFound;
      search->done(fault(search->unheard > 0 ? Code::kUnreachable : answered,
                         "node{} has no good copy of a block of group {}.{}", number(replica_.self),
                         number(search->key.group), search->causes),
                   search->unheard);
    });
  }
  const NodeId peer = search->peers[search->asked++];
  net::call(replica_.transport, {peer}, Fetch{search->key}, kBlobCall,
            [this, search, peer](Result<Blob> reply) {
              if (reply.code() == Code::kUnreachable || reply.code() == Code::kBusy) {
                silent_.insert(peer);
              } else {
                silent_.erase(peer);
              }
              if (!reply.ok()) return pass_over(search, peer, reply.status());
              const auto intact = std::make_shared<bool>();
              replica_.scheduler().offload(
                  [intact, blob = *reply] { *intact = blob.intact(); },
                  [this, search, peer, intact, blob = *reply] {
                    if (*intact) return search->done(blob, search->unheard);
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
  ask_next(search);
}

}  // namespace tarn::blobs
