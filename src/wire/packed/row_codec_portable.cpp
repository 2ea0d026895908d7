#include "wire/packed/row_kernel.hpp"

namespace furlong {

constinit const RowCodec kPortableRowCodec = RowKernel<1>::make_codec("portable");

}  // namespace furlong
