export const spacing = 10;

/** The size of the largest tiles of which `count` fit in a box. They are cropped to at most square. */
export function tileSize(count: number, width: number, height: number): { width: number; height: number } {
  let best = { width: 0, height: 0 };
  for (let columns = 1; columns <= count; columns++) {
    const rows = Math.ceil(count / columns);
    const across = (width - spacing * (columns - 1)) / columns;
    const down = (height - spacing * (rows - 1)) / rows;
    const narrowest = width < height ? 1 : 4 / 3;
    const size = {
      width: Math.floor(Math.min(across, (down * 16) / 9)),
      height: Math.floor(Math.min(down, across / narrowest)),
    };
    if (size.width * size.height > best.width * best.height) best = size;
  }
  return best;
}
