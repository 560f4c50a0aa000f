tarn_part(net tarn_base tarn_config tarn_os tarn_version OpenSSL::SSL absl::node_hash_map)
