// The functions of Asio that its headers only declare.
#include <asio/impl/src.hpp>
