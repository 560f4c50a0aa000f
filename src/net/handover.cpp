#include "net/handover.hpp"

#include <array>
#include <cerrno>

#include "base/os/passing.hpp"

namespace tarn::net {
namespace {

constexpr std::size_t kMaxNoteBytes = 512;

}  // namespace

Status hand_over(int socket, Connection connection) {
  const Buffer note = wire::encode_flat(connection);
  if (!os::send_descriptor(socket, connection.stream->socket(), note.bytes()))
    return system_fault(errno);
  return {};
}

Handovers::Handovers(EventLoop& loop, os::Descriptor socket,
                     std::function<void(Result<Connection>)> take)
    : loop_(loop), socket_(loop, socket.release()), take_(std::move(take)) {
  socket_.when_readable(lifetime_.guard([this] { receive(); }));
}

void Handovers::receive() {
  std::array<std::byte, kMaxNoteBytes> note;
  os::Descriptor descriptor;
  const ssize_t size = os::receive_descriptor(socket_.socket(), descriptor, note);
  if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) return;
  socket_.when_readable(lifetime_.guard([this] { receive(); }));
  if (size < 0) return;
  if (!descriptor) return take_(system_fault(EMFILE));
  auto connection = wire::decode<Connection>(Buffer::copy_of(Bytes(note).first(size)));
  TARN_CHECK(connection.has_value());
  connection->stream = std::make_unique<Stream>(loop_, descriptor.release());
  take_(std::move(*connection));
}

}  // namespace tarn::net
