// Positions a feeder's one-line diagram on a grid. It reads only the normal
// configuration, so nothing moves when a switch does.

/**
 * A segment with the switch on its left. A tie's cell shows the segment across the tie.
 * @typedef {{segment: SegmentDetail, device: SwitchDetail | null, parent: Cell | null, isTie: boolean, children: Cell[], depth: number, column: number, row: number}} Cell
 */

/** @param {FeederDetail} feeder @returns {Cell[]} The source's cell first. */
export function layOutFeeder({ feeder, segments, switches }) {
  const segmentsById = new Map(segments.map((segment) => [segment.id, segment]));
  /** @type {Map<string, SwitchDetail[]>} */
  const boundaries = new Map(segments.map((segment) => [segment.id, []]));
  for (const device of switches) {
    for (const id of new Set([device.fromSegment, device.toSegment])) boundaries.get(id)?.push(device);
  }
  /** @type {Cell[]} */
  const cells = [];

  /** @param {SegmentDetail} segment @param {SwitchDetail | null} device @param {Cell | null} parent */
  function addCell(segment, device, parent) {
    const isTie = device !== null && (device.state.normalPosition === "POSITION_OPEN" || segment.feeder !== feeder);
    /** @type {Cell} */
    const cell = { segment, device, parent, isTie, children: [], depth: 0, column: parent ? parent.column + 1 : 0, row: 0 };
    cells.push(cell);
    for (const next of isTie ? [] : parent ? boundaries.get(segment.id) ?? [] : switches.slice(0, 1)) {
      const far = segmentsById.get(next.fromSegment === segment.id ? next.toSegment : next.fromSegment);
      if (next !== device && far) cell.children.push(addCell(far, next, cell));
    }
    cell.children.sort((a, b) => b.depth - a.depth || Number(a.isTie) - Number(b.isTie));
    cell.depth = 1 + (cell.children[0]?.depth ?? 0);
    return cell;
  }

  // The deepest child continues its parent's row. Each other child starts a row
  // below all that is already drawn in the columns of that row.
  /** @type {number[]} */
  const firstFreeRows = [];
  /** @param {Cell} cell @param {number} row */
  function assignRows(cell, row) {
    cell.row = row;
    cell.children.forEach((child, index) =>
      assignRows(child, index === 0 ? row : Math.max(...firstFreeRows.slice(child.column, child.column + child.depth))));
    // The branches run down through the cell's own column.
    firstFreeRows[cell.column] = 1 + (cell.children.at(-1) ?? cell).row;
  }
  assignRows(addCell(segments[0], null, null), 0);
  return cells;
}
