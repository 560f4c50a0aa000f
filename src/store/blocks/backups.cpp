// How a group answers the messages of backups.hpp.
#include "store/blocks/backups.hpp"

#include <charconv>

#include "store/blocks/array_view.hpp"
#include "store/blocks/requests.hpp"

namespace tarn::blocks {

std::string private_name(const std::string& name, const std::string& user) {
  return name.empty() ? name : fmt::format("{}:{}:{}", user.size(), user, name);
}

std::pair<std::string, std::string> user_and_name_in(const std::string& private_name) {
  const char* first = private_name.data();
  std::uint32_t user_bytes = 0;
  const auto [colon, error] = std::from_chars(first, first + private_name.size(), user_bytes);
  const std::size_t start = (colon - first) + std::size_t{user_bytes} + 2;
  if (error != std::errc() || start >= private_name.size()) return {};
  return {private_name.substr(start - user_bytes - 1, user_bytes), private_name.substr(start)};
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
  when_readable(
      replica, request.at, [&replica, request, done = std::move(done)](const Status& serves) {
        if (!serves.ok()) return done(serves);
        const auto view = ArrayView::of(replica, request.array, request.at, true);
        if (!view.ok()) return done(view.status());
        const auto written = view->written_from(request.first, kBlocksInReply);
        ListStamps::Reply reply;
        for (const BlockNumber block : written) {
          const auto version = view->version_of(block);
          if (!version.ok()) return done(version.status());
          if (version->stamp == Stamp{}) continue;
          const Patch patch = version->patch.copy();
          const Buffer makeup = wire::encode_flat(std::tie(version->shape, version->blob, patch));
          reply.blocks.push_back({block, {version->stamp, storage::checksum_of(makeup.bytes())}});
        }
        if (written.size() == kBlocksInReply) reply.next = written.back() + 1;
        done(std::move(reply));
      });
}

}  // namespace tarn::blocks
