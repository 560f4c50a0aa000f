// How a group answers the messages of backups.hpp.
#include "store/blocks/backups.hpp"

#include <charconv>

#include "store/blocks/requests.hpp"

namespace tarn::blocks {

std::string private_name(const std::string& name, const std::string& user) {
  return name.empty() ? name : fmt::format("{}:{}:{}", user.size(), user, name);
}

std::string plain_name(const std::string& private_name) {
  const char* first = private_name.data();
  std::uint32_t user_bytes = 0;
  const auto [colon, error] = std::from_chars(first, first + private_name.size(), user_bytes);
  const std::size_t start = (colon - first) + std::size_t{user_bytes} + 2;
  return error == std::errc() && start < private_name.size() ? private_name.substr(start) : "";
}

SavedNames GroupState::saved_names() const {
  SavedNames names;
  for (const std::string& name : calls_.applied_names()) {
    NameRecord record = record_of(name);
    names.emplace_hint(
        names.end(), name,
        SavedName{std::move(record.wrote), record.is_idle, std::move(record.receipts_in)});
  }
  return names;
}

Outcome GroupState::on(RestoreNames entry) {
  for (auto& [name, saved] : entry.names) {
    const NameUse use = use_of(name);
    if (use == NameUse::kFree || use == NameUse::kLapsed)
      take_name(name, std::move(saved.wrote), {.is_idle = saved.is_idle});
  }
  return {};
}

Outcome GroupState::on(const RestoreReceipts& entry) {
  if (Status exists = check_exists(entry.array); !exists.ok()) return {exists};
  for (const Receipts::Key key : entry.keys) receipts_.add(entry.array, key, applied_);
  return {};
}

Outcome GroupState::on(const Freeze& entry) {
  for (const ArrayId array : entry.arrays) {
    if (Status exists = check_exists(array); !exists.ok()) return {exists};
    versions_.freeze(array);
  }
  return {};
}

void answer(Replica& replica, const ListStamps& request, Done<ListStamps::Reply> done) {
  static constexpr std::size_t kBlocksInReply = 2048;
  when_readable(replica, request.at, [&replica, request, done = std::move(done)](Status status) {
    if (status.ok()) status = check_readable(replica, request.array, request.at);
    if (!status.ok()) return done(status);
    const Versions& versions = replica.state().versions();
    const auto written = versions.written_from({request.array, request.first}, kBlocksInReply);
    ListStamps::Reply reply;
    for (const BlockNumber block : written) {
      const auto version = versions.at({request.array, block}, request.at);
      if (!version) return done(version_is_gone(request.group, {request.array, block}, request.at));
      if (version->stamp == Stamp{}) continue;
      const Patch patch = version->patch.copy();
      const Buffer makeup = wire::encode_flat(std::tie(version->shape, version->blob, patch));
      reply.blocks.push_back({block, {version->stamp, storage::checksum_of(makeup.bytes())}});
    }
    if (written.size() == kBlocksInReply) reply.next = written.back() + 1;
    done(std::move(reply));
  });
}

void answer(Replica& replica, ListNames /*request*/, Done<SavedNames> done) {
  replica.read({}, [&replica, done = std::move(done)](const Status& status) {
    status.ok() ? done(replica.state().saved_names()) : done(status);
  });
}

void answer(Replica& replica, FindLostWrites request, Done<FindLostWrites::Reply> done) {
  replica.read(
      {}, [&replica, request = std::move(request), done = std::move(done)](const Status& status) {
        if (!status.ok()) return done(status);
        FindLostWrites::Reply lost;
        for (const auto& [name, arrays] : request.arrays) {
          const Result<bool> has = replica.state().has_writes({request.group, name, arrays});
          if (has.ok() && !*has) lost.push_back(name);
        }
        done(std::move(lost));
      });
}

void answer(Replica& replica, ListReceipts request, Done<Receipts::Keys> done) {
  replica.read({}, [&replica, at = request.at, done = std::move(done)](const Status& status) {
    status.ok() ? done(replica.state().receipts().keys_at(at)) : done(status);
  });
}

}  // namespace tarn::blocks
