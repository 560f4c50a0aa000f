# `./run package` makes a .deb of all that is installed, under /usr.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Tarn developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cluster runtime for loops over replicated arrays")
set(CPACK_PACKAGE_DESCRIPTION
    "The tarn command, the node, and the library and headers that C++ programs build against.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "g++ (>= 4:12)")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
