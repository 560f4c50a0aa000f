tarn_test(store tarn_store tarn_server tarn_layout tarn_simworld tarn_commands)

foreach(archive nodes moves splits 9c2dd48 9ccf3457-nodes)
  add_custom_command(TARGET store_test POST_BUILD
                     COMMAND ${CMAKE_COMMAND} -E tar xf ${CMAKE_CURRENT_SOURCE_DIR}/release/${archive}.tar.xz)
endforeach()
target_compile_definitions(store_test PRIVATE RELEASE_DATA="${CMAKE_CURRENT_BINARY_DIR}")
