// TLS 1.3 on a socket that never blocks, keyed by a secret that both ends already share.
#pragma once

#include <openssl/types.h>
#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>

#include "net/config/keys.hpp"

namespace tarn::net {

enum class Side : std::uint8_t { kDialler, kListener };

// Reads from the socket by itself, but leaves what must be sent in ciphertext().
class Tls {
 public:
  Tls(int socket, Side side, const config::Secret& key);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

  // True once the handshake is over, and false while it awaits the peer.
  Result<bool> shake_hands();

  // Fills `pieces` in order, and stops short only when nothing more has arrived.
  Result<std::size_t> read(std::span<const iovec> pieces);
  // Takes a few records' worth from the front of `pieces`, and gives how many bytes that was.
  Result<std::size_t> encrypt(std::span<iovec>& pieces);

  std::string& ciphertext() { return ciphertext_; }
  const config::Secret& key() const { return key_; }

 private:
  Status write_record(Bytes plaintext);

  config::Secret key_;
  std::string ciphertext_;
  std::uint64_t records_sent_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace tarn::net
