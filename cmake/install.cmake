# `cmake --install build --prefix DIR`. Programs find each other and the libraries relative to their
# own paths, so the folders are always bin, lib and include.
include(CMakePackageConfigHelpers)

set(package_folder ${PROJECT_BINARY_DIR}/lib/cmake/tarn)
file(READ ${CMAKE_CURRENT_LIST_DIR}/tarn-config.cmake.in package)
string(CONFIGURE "${package}" package @ONLY)
file(GENERATE OUTPUT ${package_folder}/tarn-config.cmake CONTENT "${package}")
write_basic_package_version_file(${package_folder}/tarn-config-version.cmake
                                 COMPATIBILITY SameMinorVersion)

add_custom_target(product)  # All that is installed.
foreach(target tarn_cli tarn-node tarn-confine tarn-worker nightly tarn tarn_main
               tarn-files tarn_files tarn_dynamic tarn_watcher tarn_gcc_plugin tarn_clang_plugin)
  if(TARGET ${target})
    add_dependencies(product ${target})
    set_target_properties(${target} PROPERTIES INSTALL_RPATH $ORIGIN/../lib)
    install(TARGETS ${target} RUNTIME DESTINATION bin LIBRARY DESTINATION lib
                              ARCHIVE DESTINATION lib)
  endif()
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tarn DESTINATION include)
install(DIRECTORY ${package_folder} DESTINATION lib/cmake)
install(FILES ${PROJECT_SOURCE_DIR}/packaging/tarn-node@.service
              ${PROJECT_SOURCE_DIR}/packaging/tarn-job@.service
              ${PROJECT_SOURCE_DIR}/packaging/tarn-job@.timer DESTINATION lib/systemd/system)
install(PROGRAMS ${PROJECT_SOURCE_DIR}/packaging/tarn.slurm
                 ${PROJECT_SOURCE_DIR}/packaging/tarn-job.slurm DESTINATION share/tarn)
# The README is the manual's index, and the manual links to the others.
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tarn)
install(DIRECTORY docs examples journal DESTINATION share/doc/tarn)
