// Reads a node's metrics, as Prometheus would.
#pragma once

#include <asio.hpp>
#include <string>

namespace tarn::testing {

// The whole reply, or nothing if the node doesn't listen.
inline std::string scrape(const std::string& port, const std::string& host = "127.0.0.1") {
  asio::ip::tcp::iostream stream(host, port);
  stream << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
  return {std::istreambuf_iterator<char>(stream), {}};
}

}  // namespace tarn::testing
