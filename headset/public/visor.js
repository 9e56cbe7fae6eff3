import { HEIGHT, WIDTH } from "./scene.js";
const BARS = 40;
const POINTER_MS = 8000;
const INK = "#7df3d0";
const POINTER_INK = "#ffc857";
const FONT = "ui-monospace, 'DejaVu Sans Mono', monospace";
export class Visor {
    pen;
    overlay;
    levels = new Float32Array(BARS);
    pointer;
    constructor(pen) {
        this.pen = pen;
    }
    show(overlay) {
        this.overlay = overlay;
        this.levels.forEach((level, n) => (this.levels[n] = level + ((overlay.body[n] ?? 0) / 255 - level) * 0.25));
    }
    point(across, down) {
        this.pointer = { x: (across / 255) * WIDTH, y: (down / 255) * HEIGHT, at: performance.now() };
    }
    draw(picture, now) {
        const pen = this.pen;
        pen.setTransform(pen.canvas.width / WIDTH, 0, 0, pen.canvas.height / HEIGHT, 0, 0);
        pen.fillStyle = "#08111d";
        pen.fillRect(0, 0, WIDTH, HEIGHT);
        if (picture)
            pen.drawImage(picture, 0, 0, WIDTH, HEIGHT);
        else
            this.label("Waiting for the technician's camera", WIDTH / 2, HEIGHT / 2, "#8ea0b8", "center");
        if (this.overlay)
            this.drawOverlay(this.overlay);
        if (this.pointer && now - this.pointer.at < POINTER_MS)
            this.drawPointer(this.pointer.x, this.pointer.y, now);
    }
    drawOverlay(overlay) {
        const [pen, left, top] = [this.pen, WIDTH - 292, 24];
        pen.fillStyle = "rgba(5, 14, 26, 0.62)";
        pen.strokeStyle = "rgba(125, 243, 208, 0.4)";
        pen.lineWidth = 1;
        pen.beginPath();
        pen.roundRect(left, top, 268, 132, 8);
        pen.fill();
        pen.stroke();
        this.label("APP OVERLAY", left + 14, top + 24, INK);
        this.label(`#${overlay.number}`, left + 254, top + 24, INK, "right");
        this.levels.forEach((level, n) => pen.fillRect(left + 15 + n * 6, top + 98, 4, -2 - level * 60));
        this.label(`state ${overlay.digest}`, left + 14, top + 119, "#b7c6d9");
    }
    drawPointer(x, y, now) {
        const pen = this.pen;
        pen.strokeStyle = POINTER_INK;
        pen.lineWidth = 2.5;
        pen.beginPath();
        pen.arc(x, y, 34 + 3 * Math.sin(now / 180), 0, 2 * Math.PI);
        pen.moveTo(x - 26, y - 26);
        pen.lineTo(x - 56, y - 56);
        pen.lineTo(x - 210, y - 56);
        pen.stroke();
        pen.fillStyle = "rgba(5, 14, 26, 0.8)";
        pen.fillRect(x - 210, y - 82, 154, 25);
        this.label("Expert: look here", x - 133, y - 65, POINTER_INK, "center");
    }
    label(text, x, y, colour, align = "left") {
        Object.assign(this.pen, { font: `13px ${FONT}`, fillStyle: colour, textAlign: align });
        this.pen.fillText(text, x, y);
    }
}
