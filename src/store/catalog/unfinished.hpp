// Takes away the pending arrays of programs that have gone, when their own user needs the room. A
// program opens each of its leased arrays once a second. Works only on the catalog's leader.
#pragma once

#include "store/catalog/janitor.hpp"

namespace tarn::catalog {

class Unfinished {
 public:
  Unfinished(Scheduler& scheduler, Replica& replica, Janitor& janitor)
      : scheduler_(scheduler), replica_(replica), janitor_(janitor) {}

  // The user has opened this name.
  void hear(const std::string& name, const std::string& user);
  // Call it whenever this node begins or ceases to lead.
  void forget() { heard_.clear(); }
  // Call it every few seconds.
  void review();
  // Waits until each of the user's is heard of or has long been silent, and removes those that are
  // silent. Gives whether there were any.
  void give_way(const std::string& user, Done<bool> done);

 private:
  void give_way_since(Time asked, const std::string& user, Done<bool> done);

  Scheduler& scheduler_;
  Replica& replica_;
  Janitor& janitor_;
  std::map<std::string, Time> heard_;  // Or else first seen.
};

}  // namespace tarn::catalog
