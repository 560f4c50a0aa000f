// Writes that are one log entry each, applied exactly once: element operations and catalog edits.
#pragma once

#include <string>

#include "store/blocks/protocol.hpp"
#include "store/catalog/protocol.hpp"
#include "store/client/background.hpp"
#include "store/client/call_text.hpp"
#include "store/client/cluster.hpp"
#include "store/client/leases.hpp"
#include "store/client/sessions.hpp"

namespace tarn::store {

class Calls {
 public:
  Calls(Cluster& cluster, Leases& leases, Background& background);

  // See Client.
  void element(GroupId group, const blocks::ElementOp& op, Done<blocks::Bits> done);
  void settle(const std::string& call, Done<bool> done);

  // Gives the outcome of an edit that was applied, or else the fault. A removal is done only once
  // every group has dropped the array. Blocks in `reads` are held against writes meanwhile: see
  // "Replacing an array" in docs/internals/commit-protocol.md.
  void edit(catalog::Edit edit, Done<catalog::Outcome> done, const Unchanged& reads = {});
  // For each of this client's edits, whoever sends it.
  catalog::Change::Author author_of(const CallId& call) {
    return author_.drawn != 0 ? author_ : author_ = {call.session};
  }

 private:
  void send_edit(const CallId& call, catalog::Edit edit, const Done<catalog::Outcome>& done);
  template <class Message>
  void send_once(Message message, Done<typename Message::Reply> done,
                 const std::optional<Dispersal>& dispersal = {});
  void settle(const CallId& call, Done<bool> done);
  Status leave_unknown(const CallId& call, const std::optional<Dispersal>& dispersal,
                       const Status& cause);

  Cluster& cluster_;
  Leases& leases_;
  Background& background_;
  Sessions sessions_;
  catalog::Change::Author author_;  // The session of the first edit.
};

}  // namespace tarn::store
