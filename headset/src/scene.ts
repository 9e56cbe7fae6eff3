// A stand-in for the headset's camera: a wind farm at dusk, seen by someone who sways.

type Pen = OffscreenCanvasRenderingContext2D;

export const WIDTH = 960;
export const HEIGHT = 540;
const HORIZON = 352;

/** Across, scale and phase of each turbine, the farthest first. */
const TURBINES = [
  [880, 0.13, 0.4],
  [70, 0.14, 2.2],
  [770, 0.18, 1.1],
  [190, 0.22, 0.2],
  [650, 0.3, 1.7],
  [400, 1, 0],
] as const;

export function drawScene(pen: Pen, seconds: number): void {
  pen.save();
  pen.translate(Math.sin(seconds * 0.5) * 5, Math.sin(seconds * 0.8) * 3);
  band(pen, -20, HORIZON, ["#0b1c36", "#28496f", "#8f8298", "#f0b183"]);
  band(pen, HORIZON, HEIGHT + 20, ["#5b6580", "#1c3551", "#081625"]);
  drawGlitter(pen, seconds);
  for (const [x, scale, phase] of TURBINES) drawTurbine(pen, x, scale, seconds * 0.7 + phase);
  pen.restore();
}

function band(pen: Pen, top: number, bottom: number, colours: string[]): void {
  const gradient = pen.createLinearGradient(0, top, 0, bottom);
  colours.forEach((colour, n) => gradient.addColorStop(n / (colours.length - 1), colour));
  pen.fillStyle = gradient;
  pen.fillRect(-20, top, WIDTH + 40, bottom - top);
}

function drawGlitter(pen: Pen, seconds: number): void {
  for (let n = 0; n < 90; n++) {
    const depth = ((n * 0.618) % 1) ** 2;
    const x = ((n * 397 + seconds * (4 + depth * 14)) % (WIDTH + 120)) - 80;
    pen.fillStyle = `rgba(255, 214, 180, ${0.1 + 0.08 * Math.sin(seconds * 1.3 + n)})`;
    pen.fillRect(x, HORIZON + 3 + depth * (HEIGHT - HORIZON), 14 + depth * 60, 1 + depth);
  }
}

function drawTurbine(pen: Pen, x: number, scale: number, angle: number): void {
  pen.save();
  pen.translate(x, HORIZON + 150 * scale * scale + 4);
  pen.scale(scale, scale);
  pen.globalAlpha = 0.55 + 0.45 * scale;
  pen.fillStyle = "#d9a521";
  pen.fillRect(-12, -30, 24, 30);
  pen.fillRect(-22, -33, 44, 4);
  pen.fillStyle = "#c5cfdd";
  pen.fill(new Path2D("M-11 -33 L-6 -300 H6 L11 -33 Z"));
  pen.translate(0, -305);
  pen.fill(new Path2D("M-11 -11 H24 Q30 0 24 11 H-11 Z"));
  pen.fillStyle = "#eef3fa";
  pen.rotate(angle);
  for (let blade = 0; blade < 3; blade++) {
    pen.rotate((2 * Math.PI) / 3);
    pen.fill(new Path2D("M-3 0 L-4 -24 L-1 -180 Q13 -52 9 -30 L3 0 Z"));
  }
  pen.beginPath();
  pen.arc(0, 0, 9, 0, 2 * Math.PI);
  pen.fill();
  pen.restore();
}
