# A larger entry and former symbol, and a region that moves all others.
s|// Later releases add fields here, once.*|std::array<std::uint64_t, 8> added_fields{1, 2, 3, 4, 5, 6, 7, 8};|
s|kFormerSymbolSize = sizeof(Checksummed<FormerSymbol>)|& + 8|
s|^ *{RegionKind::kSlots, 0,|{RegionKind{100}, 0, 3, 1000, 1000}, &|
