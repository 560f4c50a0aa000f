// Gathers the records that one thread makes, until there are enough of a type to sort and send.
#pragma once

#include <map>

#include "worker/launch/launch.hpp"

namespace tarn::worker {

class RecordOutbox {
 public:
  // What it sends is counted in `outcome`.
  RecordOutbox(Launch& launch, Outcome& outcome) : launch_(launch), outcome_(outcome) {}

  bool has_room_for(exchange::RecordType type) const {
    return type == last_type_ && !last_->is_full();
  }
  // The space for a record. It may send earlier ones, and so wait for the disk.
  exchange::Word* add(exchange::RecordType type, std::uint32_t block) {
    if (!has_room_for(type)) [[unlikely]]
      last_ = &with_room(last_type_ = type);
    return last_->add(block);
  }
  // Many records of `kWords` words. `put(record, k)` fills in each.
  template <std::size_t kWords, class Put>
  void add_all(exchange::RecordType type, const std::uint32_t* blocks, std::size_t count, Put put) {
    for (std::size_t done = 0; done < count;) {
      if (!has_room_for(type)) last_ = &with_room(last_type_ = type);
      const std::size_t end = done + std::min(count - done, last_->room());
      exchange::Word* record = last_->add({blocks + done, blocks + end});
      for (; done < end; ++done, record += kWords) put(record, done);
    }
  }
  void add_write(const detail::Write& write, exchange::RecordType::Kind kind, Bits bits) {
    if (const exchange::RecordType type{write.slot, kind};
        type != written_type_ || written_->is_full()) [[unlikely]]
      written_ = &with_room(written_type_ = type);
    exchange::Word* record = written_->add(write.block);
    record[0] = write.place;
    std::memcpy(record + 1, &bits, sizeof bits);
  }

  // The one with the most iterations, or null.
  const exchange::RecordSorter* fullest() const;
  // These return whether there were any.
  bool send_all() { return send_all(true, true); }
  bool send_iterations() { return send_all(true, false); }
  bool send_writes() { return send_all(false, true); }
  void free_if_empty();

 private:
  exchange::RecordSorter& with_room(exchange::RecordType type);
  bool send_all(bool iterations, bool writes);
  void send(exchange::RecordSorter& sorter);

  Launch& launch_;
  Outcome& outcome_;
  std::map<exchange::RecordType, exchange::RecordSorter> sorters_;
  // No array has the slot that these begin with.
  exchange::RecordType last_type_;
  exchange::RecordSorter* last_ = nullptr;
  exchange::RecordType written_type_;
  exchange::RecordSorter* written_ = nullptr;
};

}  // namespace tarn::worker
